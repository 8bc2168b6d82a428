package io.foldlake.format.parquet;

import io.foldlake.runtime.Disk;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What was read from row files and is about to be used, so that a row takes one disk read: blocks
 * between a prefetch and their search, and single rows between that search and their read.
 * Thread-safe.
 */
final class HeldBlocks {
  final Disk disk;

  /** Set while the row files are so large that the operating system's cache would rarely hit. */
  volatile boolean shouldBypassCache;

  private final long capacityBytes;
  private final Map<Long, Held> blocks = new ConcurrentHashMap<>();
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicInteger sweepCount = new AtomicInteger();

  private record Held(RowBlock block, int sweepCount) {}

  HeldBlocks(Disk disk, long capacityBytes) {
    this.disk = disk;
    this.capacityBytes = capacityBytes;
  }

  long getSpareBytes() {
    return capacityBytes - usedBytes.get();
  }

  @Nullable RowBlock findBlock(long blockId) {
    Held held = blocks.get(blockId);
    return held == null ? null : held.block;
  }

  /** Returns whether there was room for the block. */
  boolean addBlock(long blockId, RowBlock block) {
    if (block.getSizeBytes() > getSpareBytes()) {
      return false;
    }
    if (blocks.putIfAbsent(blockId, new Held(block, sweepCount.get())) == null) {
      usedBytes.addAndGet(block.getSizeBytes());
    }
    return true;
  }

  @Nullable RowBlock removeBlock(long blockId) {
    Held removed = blocks.remove(blockId);
    if (removed == null) {
      return null;
    }
    usedBytes.addAndGet(-removed.block.getSizeBytes());
    return removed.block;
  }

  /**
   * Removes the blocks that were held through {@code maxSweepCount} calls; their rows were not
   * needed.
   */
  void sweepBlocks(int maxSweepCount) {
    int currentCount = sweepCount.incrementAndGet();
    blocks.forEach((blockId, held) -> {
      if (currentCount - held.sweepCount > maxSweepCount) {
        removeBlock(blockId);
      }
    });
  }
}
