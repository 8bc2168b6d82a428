package io.foldlake.storage;

import io.foldlake.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A file whose deletion lets a full disk copy the live records of a segment, and so delete that
 * segment. Not thread-safe.
 */
final class ReclaimReserve {
  static final String PATH = "reclaim-reserve";

  private final Disk disk;
  private final DiskSpace space;

  ReclaimReserve(Disk disk, DiskSpace space) {
    this.disk = disk;
    this.space = space;
  }

  /** Deletes the file if the disk is full, and writes it once the node holds a whole segment. */
  void updateFile(long usedBytes, long deadBytes) throws IOException {
    int sizeBytes = (int) Math.min(LocalObjects.SEGMENT_BYTES, space.getMinFloorBytes());
    if (space.readTotals().freeBytes() < sizeBytes / 2 && deadBytes > sizeBytes) {
      disk.delete(PATH);
    } else if (usedBytes > LocalObjects.SEGMENT_BYTES
        && !space.isBelowReserve()
        && disk.findFileSizeBytes(PATH) < sizeBytes) {
      try (Disk.OutputFile file = disk.createFile(PATH)) {
        for (int offset = 0; offset < sizeBytes; offset += ObjectFormat.BLOCK_BYTES) {
          file.write(ByteBuffer.allocate(ObjectFormat.BLOCK_BYTES));
        }
      }
    }
  }
}
