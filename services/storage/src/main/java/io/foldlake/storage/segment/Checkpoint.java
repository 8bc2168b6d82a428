package io.foldlake.storage.segment;

import static io.foldlake.storage.segment.SegmentPaths.CHECKPOINT_PATH;
import static io.foldlake.storage.segment.SegmentPaths.DIRECTORY;

import io.foldlake.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The index and the segments at one instant, specified in {@code docs/formats/segment.md}.
 *
 * @param nextSequence the least id that a later segment can have
 */
record Checkpoint(long nextSequence, List<IndexRun.Summary> runs, List<Segment> segments) {
  static final Checkpoint EMPTY = new Checkpoint(1, List.of(), List.of());

  private static final int MAGIC = 0x464c4350; // "FLCP"
  private static final byte VERSION = 2;
  private static final int FIXED_BYTES = 25;
  private static final int RUN_BYTES = 20;
  private static final int SEGMENT_BYTES = 25;

  /** Returns null if the file is missing or damaged. */
  static @Nullable Checkpoint readCheckpoint(Disk disk) throws IOException {
    long sizeBytes = disk.findFileSizeBytes(CHECKPOINT_PATH);
    if (sizeBytes < FIXED_BYTES) {
      return null;
    }
    ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(sizeBytes));
    try (Disk.InputFile file = disk.openFile(CHECKPOINT_PATH)) {
      file.read(bytes, 0);
    }
    int checksumOffset = bytes.capacity() - Integer.BYTES;
    if (bytes.rewind().getInt() != MAGIC
        || bytes.getInt(checksumOffset)
            != Checksums.computeChecksum(0, 0, bytes.slice(0, checksumOffset))) {
      return null;
    }
    byte version = bytes.get();
    if (version < 1 || version > VERSION) {
      throw new IOException(
          "%s has format version=%d, expected 1 to %d"
              .formatted(CHECKPOINT_PATH, version, VERSION));
    }
    var checkpoint = new Checkpoint(bytes.getLong(), new ArrayList<>(), new ArrayList<>());
    for (int count = bytes.getInt(); count > 0; count--) {
      checkpoint.runs.add(new IndexRun.Summary(bytes.getLong(), bytes.getInt(), bytes.getLong()));
    }
    for (int count = bytes.getInt(); count > 0; count--) {
      checkpoint.segments.add(
          new Segment(
              bytes.getLong(),
              bytes.getInt(),
              bytes.getInt(),
              bytes.getInt(),
              version == 1 ? 0 : bytes.getInt(),
              bytes.get() != 0));
    }
    return checkpoint;
  }

  /** Replaces the checkpoint on the disk atomically and durably. */
  void writeFile(Disk disk) throws IOException {
    ByteBuffer bytes =
        ByteBuffer.allocate(
            FIXED_BYTES + RUN_BYTES * runs.size() + SEGMENT_BYTES * segments.size());
    bytes.putInt(MAGIC).put(VERSION).putLong(nextSequence).putInt(runs.size());
    for (IndexRun.Summary run : runs) {
      bytes.putLong(run.runId()).putInt(run.blockCount()).putLong(run.entryCount());
    }
    bytes.putInt(segments.size());
    for (Segment segment : segments) {
      bytes.putLong(segment.segmentId()).putInt(segment.lengthBytes());
      bytes.putInt(segment.liveCount()).putInt(segment.liveBytes()).putInt(segment.paddingBytes());
      bytes.put((byte) (segment.isOpen() ? 1 : 0));
    }
    bytes.putInt(Checksums.computeChecksum(0, 0, bytes.slice(0, bytes.position())));
    // After a power loss during the rename, it can be a second link to the checkpoint.
    disk.delete(CHECKPOINT_PATH + ".tmp");
    try (Disk.OutputFile file = disk.createFile(CHECKPOINT_PATH + ".tmp")) {
      file.write(bytes.flip());
      file.sync();
    }
    // The entries of the runs must be durable before a checkpoint that names them can be.
    disk.syncDirectory(DIRECTORY);
    disk.rename(CHECKPOINT_PATH + ".tmp", CHECKPOINT_PATH);
    disk.syncDirectory(DIRECTORY);
  }
}
