package io.foldlake.format.parquet;

import io.foldlake.format.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Collects a file's blocks into segments, the arrays that are both stored and cached. No block
 * spans segments.
 */
final class FileOutput {
  /** Segments stay below the size at which the G1 collector allocates whole regions. */
  static final int SEGMENT_BYTES = 192 << 10;

  final ByteWriter bytes;
  final ThriftWriter thrift;
  private final List<ByteBuffer> segments = new ArrayList<>();
  private int segmentOffset;
  private int[] blockOffsets = new int[64];
  private int blockCount;

  FileOutput(long expectedSizeBytes) {
    bytes = new ByteWriter((int) Math.min(expectedSizeBytes, SEGMENT_BYTES + (64 << 10)));
    thrift = new ThriftWriter(bytes);
  }

  /** Returns the file offset of the next byte. */
  int getOffset() {
    return Math.addExact(segmentOffset, bytes.getLength());
  }

  int getBlockCount() {
    return blockCount;
  }

  int getBlockOffset(int block) {
    return blockOffsets[block];
  }

  int getBlockLength(int block) {
    return blockOffsets[block + 1] - blockOffsets[block];
  }

  int[] copyBlockOffsets() {
    return Arrays.copyOf(blockOffsets, blockCount + 1);
  }

  void endBlock() {
    if (++blockCount == blockOffsets.length) {
      blockOffsets = Arrays.copyOf(blockOffsets, 2 * blockCount);
    }
    blockOffsets[blockCount] = getOffset();
    if (bytes.getLength() >= SEGMENT_BYTES) {
      endSegment();
    }
  }

  EncodedFile finishFile(int rowCount) {
    endSegment();
    return new EncodedFile(List.copyOf(segments), segmentOffset, rowCount);
  }

  private void endSegment() {
    int length = bytes.getLength();
    segmentOffset = getOffset();
    // The array of a large value has grown to fit it, and a copy would double its memory.
    boolean isExactFit =
        length > SEGMENT_BYTES && bytes.getData().length == length + Bytes.PADDING_BYTES;
    byte[] data =
        isExactFit
            ? bytes.detachData()
            : Arrays.copyOf(bytes.getData(), length + Bytes.PADDING_BYTES);
    segments.add(ByteBuffer.wrap(data, 0, length));
    bytes.clearContent();
  }
}
