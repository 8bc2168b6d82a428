package io.foldlake.storage.segment;

import static io.foldlake.storage.segment.IndexBlock.BLOCK_BYTES;

import io.foldlake.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of sorted index entries. It holds no open file, and memory that does not depend
 * on its size. Thread-safe.
 */
final class IndexRun {
  /** The first steps of the binary search over the blocks, whose names stay in memory. */
  private static final int CACHED_DEPTH = 11;

  private static final int CACHED_BLOCK_COUNT = 32;
  private static final int TRANSFER_BLOCK_COUNT = 16;

  record Summary(long runId, int blockCount, long entryCount) {}

  private final Disk disk;
  private final Summary summary;
  private final Map<Integer, String> firstNamesByBlockIndex = new ConcurrentHashMap<>();

  private final AtomicReferenceArray<@Nullable IndexBlock> cachedBlocks =
      new AtomicReferenceArray<>(CACHED_BLOCK_COUNT);

  /** Lookups of ascending names, as from repair, mostly find theirs here. */
  private volatile @Nullable IndexBlock latestBlock;

  IndexRun(Disk disk, Summary summary) {
    this.disk = disk;
    this.summary = summary;
  }

  /** Writes and syncs a run. The caller syncs the directory. */
  static IndexRun writeRun(Disk disk, long runId, EntryCursor entries, boolean keepsTombstones)
      throws IOException {
    var encoder = new IndexBlock.Encoder();
    ByteBuffer blocks = ByteBuffer.allocate(TRANSFER_BLOCK_COUNT * BLOCK_BYTES);
    int blockCount = 0;
    long entryCount = 0;
    try (Disk.OutputFile file = disk.createFile(SegmentPaths.getRunPath(runId))) {
      for (var entry = entries.readEntry(); entry != null; entry = entries.readEntry()) {
        if (keepsTombstones || !entry.getValue().equals(Location.TOMBSTONE)) {
          entryCount++;
          while (!encoder.addEntry(entry.getKey(), entry.getValue())) {
            encoder.finishBlock(runId, blockCount++, blocks);
            if (!blocks.hasRemaining()) {
              file.write(blocks.flip());
              blocks.clear();
            }
          }
        }
      }
      if (entryCount > 0) {
        encoder.finishBlock(runId, blockCount++, blocks);
        file.write(blocks.flip());
      }
      file.sync();
    }
    return new IndexRun(disk, new Summary(runId, blockCount, entryCount));
  }

  Summary getSummary() {
    return summary;
  }

  /** Returns null if the run has no entry for {@code name}, not even a tombstone. */
  @Nullable Location findLocation(String name) throws IOException {
    IndexBlock block = findBlock(name);
    int index = block.searchName(name);
    return index < 0 ? null : block.locations().get(index);
  }

  /** Returns the entries after {@code previousName}. */
  EntryCursor openCursor(String previousName) throws IOException {
    IndexBlock firstBlock = findBlock(previousName);
    int searchResult = firstBlock.searchName(previousName);
    return new EntryCursor() {
      private IndexBlock block = firstBlock;
      private int index = searchResult < 0 ? -searchResult - 1 : searchResult + 1;
      private ByteBuffer nextBlocks = ByteBuffer.allocate(0);

      @Override
      public Map.@Nullable Entry<String, Location> readEntry() throws IOException {
        if (index == block.names().size()) {
          int blockIndex = block.blockIndex() + 1;
          if (blockIndex == summary.blockCount) {
            return null;
          }
          if (!nextBlocks.hasRemaining()) {
            nextBlocks =
                readBlocks(
                    blockIndex, Math.min(TRANSFER_BLOCK_COUNT, summary.blockCount - blockIndex));
          }
          block = decodeBlock(blockIndex, nextBlocks.slice());
          nextBlocks.position(nextBlocks.position() + BLOCK_BYTES);
          index = 0;
        }
        return Map.entry(block.names().get(index), block.locations().get(index++));
      }
    };
  }

  /** Reads all blocks from the disk, and throws if one is damaged. */
  void verifyBlocks() throws IOException {
    for (int blockIndex = 0; blockIndex < summary.blockCount; blockIndex++) {
      var _ = readFirstName(blockIndex);
    }
  }

  /** Returns the last block that does not start after {@code name}, or else the first block. */
  private IndexBlock findBlock(String name) throws IOException {
    IndexBlock block = latestBlock;
    if (block != null && block.coversName(name)) {
      return block;
    }
    int lowIndex = 0;
    int highIndex = summary.blockCount - 1;
    for (int depth = 0; lowIndex < highIndex; depth++) {
      int middleIndex = (lowIndex + highIndex + 1) >>> 1;
      String firstName = firstNamesByBlockIndex.get(middleIndex);
      if (firstName == null) {
        firstName = readFirstName(middleIndex);
        if (depth < CACHED_DEPTH) {
          firstNamesByBlockIndex.put(middleIndex, firstName);
        }
      }
      if (firstName.compareTo(name) <= 0) {
        lowIndex = middleIndex;
      } else {
        highIndex = middleIndex - 1;
      }
    }
    block = cachedBlocks.get(lowIndex % CACHED_BLOCK_COUNT);
    if (block == null || block.blockIndex() != lowIndex) {
      block = decodeBlock(lowIndex, readBlocks(lowIndex, 1));
      cachedBlocks.set(lowIndex % CACHED_BLOCK_COUNT, block);
    }
    latestBlock = block;
    return block;
  }

  private String readFirstName(int blockIndex) throws IOException {
    return IndexBlock.decodeBlock(summary.runId, blockIndex, readBlocks(blockIndex, 1), 1)
        .names()
        .getFirst();
  }

  private IndexBlock decodeBlock(int blockIndex, ByteBuffer block) throws IOException {
    return IndexBlock.decodeBlock(summary.runId, blockIndex, block, Integer.MAX_VALUE);
  }

  private ByteBuffer readBlocks(int blockIndex, int blockCount) throws IOException {
    String path = SegmentPaths.getRunPath(summary.runId);
    ByteBuffer blocks = ByteBuffer.allocate(blockCount * BLOCK_BYTES);
    try (Disk.InputFile file = disk.openFile(path)) {
      file.read(blocks, (long) blockIndex * BLOCK_BYTES);
    }
    if (blocks.hasRemaining()) {
      throw new IOException(path + " is truncated after blockIndex=" + blockIndex);
    }
    return blocks.flip();
  }
}
