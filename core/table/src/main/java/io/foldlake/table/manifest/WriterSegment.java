package io.foldlake.table.manifest;

import io.foldlake.table.metadata.ObjectRef;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A reference to an object that holds the writer commits of a range of snapshots, sorted by writer
 * id.
 *
 * @param timestampMillis that of the last snapshot of the range
 */
record WriterSegment(
    ObjectRef file,
    long commitCount,
    long timestampMillis,
    boolean hasSourcePositions,
    List<Block> blocks,
    WriterFilter filter) {
  /**
   * A separately readable part, with the writers after the previous block up to {@code
   * lastWriterId}.
   */
  record Block(int offset, int length, String lastWriterId) {}

  /** Returns whether all commits of the segment have expired. */
  boolean isExpired(long cutoffMillis) {
    return timestampMillis < cutoffMillis && !hasSourcePositions;
  }

  /** Returns the only block that can hold the writer. */
  @Nullable Block findBlock(String writerId) {
    int index =
        Collections.binarySearch(
            blocks, new Block(0, 0, writerId), Comparator.comparing(Block::lastWriterId));
    int blockIndex = index < 0 ? -index - 1 : index;
    return blockIndex < blocks.size() ? blocks.get(blockIndex) : null;
  }

  void writeTo(MetadataOutput output) {
    output.writeObject(file);
    output.writeVarint(commitCount);
    output.writeVarint(timestampMillis);
    output.writeVarint(hasSourcePositions ? 1 : 0);
    output.writeList(
        blocks,
        block -> {
          output.writeVarint(block.offset());
          output.writeVarint(block.length());
          output.writeString(block.lastWriterId());
        });
    filter.writeTo(output);
  }

  static WriterSegment readFrom(MetadataInput input) {
    return new WriterSegment(
        input.readObject(),
        input.readVarint(),
        input.readVarint(),
        input.readInt() == 1,
        input.readList(_ -> new Block(input.readInt(), input.readInt(), input.readString())),
        WriterFilter.readFrom(input));
  }
}
