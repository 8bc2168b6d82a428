package io.foldlake.format.parquet;

import io.foldlake.format.Bytes;
import io.foldlake.format.RangeReader;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads, parses and caches the blocks of one file. Thread-safe: racing threads at worst load a
 * block twice.
 */
final class BlockStore {
  private static final int MAX_CACHED_READ_BYTES = 256 << 10;
  private static final int MAX_UNCACHED_READ_BYTES = 2 << 20;

  final String fileName;
  final FileDirectory directory;
  final PageCache cache;
  private final RangeReader reader;
  private final @Nullable Block[] cachedBlocks;

  BlockStore(String fileName, FileDirectory directory, RangeReader reader, PageCache cache) {
    this.fileName = fileName;
    this.directory = directory;
    this.reader = reader;
    this.cache = cache;
    cachedBlocks = new Block[directory.getBlockCount()];
  }

  /** Consecutive blocks that were read into one array, and are evicted together. */
  private final class Segment extends PageCache.Entry {
    private final int firstBlock;
    private final Block[] blocks;

    Segment(int firstBlock, Block[] blocks) {
      this.firstBlock = firstBlock;
      this.blocks = blocks;
    }

    @Override
    boolean clearReference() {
      boolean wasReferenced = false;
      for (Block block : blocks) {
        wasReferenced |= block.isReferenced;
        block.isReferenced = false;
      }
      return wasReferenced;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    void detachEntry() {
      for (int index = 0; index < blocks.length; index++) {
        if (cachedBlocks[firstBlock + index] == blocks[index]) {
          cachedBlocks[firstBlock + index] = null;
        }
      }
    }
  }

  @Nullable Block getCachedBlock(int index) {
    return cachedBlocks[index];
  }

  /**
   * Stores in {@code blocks} every block of {@code indexes} that it lacks. Adjacent blocks that are
   * not cached take one read.
   */
  @SuppressWarnings("ByteBufferBackingArray") // Only the length of the array is used.
  void loadBlocks(BitSet indexes, @Nullable Block[] blocks, boolean shouldCache) {
    int[] blockOffsets = directory.blockOffsets();
    int maxReadBytes = shouldCache ? MAX_CACHED_READ_BYTES : MAX_UNCACHED_READ_BYTES;
    int[] firstBlocks = new int[indexes.cardinality()];
    int[] endBlocks = new int[firstBlocks.length];
    int readCount = 0;
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      if (blocks[index] == null) {
        blocks[index] = cachedBlocks[index];
      }
      if (blocks[index] != null) {
        continue;
      }
      if (readCount == 0
          || endBlocks[readCount - 1] != index
          || blockOffsets[index + 1] - blockOffsets[firstBlocks[readCount - 1]] > maxReadBytes) {
        firstBlocks[readCount++] = index;
      }
      endBlocks[readCount - 1] = index + 1;
    }
    int[] offsets = new int[readCount];
    int[] lengths = new int[readCount];
    for (int read = 0; read < readCount; read++) {
      offsets[read] = blockOffsets[firstBlocks[read]];
      // The directory follows the last block, so the padding is always within the file.
      lengths[read] = blockOffsets[endBlocks[read]] - offsets[read] + Bytes.PADDING_BYTES;
    }
    List<ByteBuffer> buffers = reader.readRanges(offsets, lengths);
    for (int read = 0; read < readCount; read++) {
      ByteBuffer buffer = buffers.get(read);
      checkLength(fileName, buffer, lengths[read]);
      // A view of a much larger array is copied, so that the cache retains only what it can use.
      if (!buffer.hasArray()
          || (shouldCache && buffer.array().length - lengths[read] > lengths[read] / 4)) {
        buffer = copyBuffer(buffer);
      }
      Block[] parsed = parseBlocks(firstBlocks[read], endBlocks[read], buffer, shouldCache);
      System.arraycopy(parsed, 0, blocks, firstBlocks[read], parsed.length);
    }
  }

  static void checkLength(String fileName, ByteBuffer buffer, int expectedLength) {
    if (buffer.remaining() != expectedLength) {
      throw new CorruptFileException(
          fileName,
          new IllegalArgumentException(
              "read length=%d differs from expected_length=%d"
                  .formatted(buffer.remaining(), expectedLength)));
    }
  }

  static ByteBuffer copyBuffer(ByteBuffer buffer) {
    return ByteBuffer.allocate(buffer.remaining()).put(buffer.duplicate()).flip();
  }

  /** Caches the segments of a {@link FileOutput} without copying them. */
  void cacheContent(List<ByteBuffer> segments) {
    int[] blockOffsets = directory.blockOffsets();
    int endOffset = 0;
    int endBlock = 0;
    for (ByteBuffer segment : segments) {
      int firstBlock = endBlock;
      endOffset += segment.remaining();
      while (endBlock < cachedBlocks.length && blockOffsets[endBlock + 1] <= endOffset) {
        endBlock++;
      }
      if (endBlock > firstBlock) {
        parseBlocks(firstBlock, endBlock, segment, true);
      }
    }
  }

  private Block[] parseBlocks(
      int firstBlock, int endBlock, ByteBuffer buffer, boolean shouldCache) {
    int[] blockOffsets = directory.blockOffsets();
    byte[] data = buffer.array();
    int shift = buffer.arrayOffset() + buffer.position() - blockOffsets[firstBlock];
    Block[] blocks = new Block[endBlock - firstBlock];
    try {
      for (int index = firstBlock; index < endBlock; index++) {
        blocks[index - firstBlock] =
            BlockParser.parseBlock(
                directory,
                index,
                data,
                shift + blockOffsets[index],
                shift + blockOffsets[index + 1]);
      }
    } catch (RuntimeException e) {
      throw new CorruptFileException(fileName, e);
    }
    if (shouldCache) {
      Segment segment = new Segment(firstBlock, blocks);
      long sizeBytes = Block.OBJECT_OVERHEAD_BYTES;
      boolean isRetained = false;
      for (Block block : blocks) {
        block.cacheEntry = segment;
        sizeBytes += block.getExtraSizeBytes();
        isRetained |= block.retainsArray(data);
      }
      System.arraycopy(blocks, 0, cachedBlocks, firstBlock, blocks.length);
      cache.addEntry(segment, sizeBytes + (isRetained ? data.length : 0));
    }
    return blocks;
  }

  void releaseCache() {
    for (Block block : cachedBlocks) {
      PageCache.Entry entry = block == null ? null : block.cacheEntry;
      if (entry != null) {
        cache.removeEntry(entry);
      }
    }
  }
}
