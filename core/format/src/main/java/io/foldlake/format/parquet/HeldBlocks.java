package io.foldlake.format.parquet;

import io.foldlake.format.Bytes;
import io.foldlake.runtime.Disk;
import java.util.ArrayDeque;
import java.util.Deque;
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
  private static final int MAX_IDLE_PAGE_COUNT = 1024;

  final Disk disk;

  /** Set while the row files are so large that the operating system's cache would rarely hit. */
  volatile boolean shouldBypassCache;

  private final long capacityBytes;
  private final Map<Long, Held> blocks = new ConcurrentHashMap<>();
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicInteger sweepCount = new AtomicInteger();

  private final Deque<byte[]> idlePages = new ArrayDeque<>();

  private record Held(RowBlock block, int sweepCount) {}

  HeldBlocks(Disk disk, long capacityBytes) {
    this.disk = disk;
    this.capacityBytes = capacityBytes;
  }

  /** Returns an array for a block of {@code length} bytes and its padding, with any content. */
  byte[] allocateBlock(int length) {
    if (length == RowBlock.PAGE_BYTES) {
      synchronized (idlePages) {
        if (!idlePages.isEmpty()) {
          return idlePages.removeLast();
        }
      }
    }
    return Bytes.allocatePadded(length);
  }

  /** Keeps the arrays of {@code blocks}, which nobody reads any more. Equal ones are adjacent. */
  @SuppressWarnings("ReferenceEquality")
  void recycleBlocks(RowBlock[] blocks) {
    long maxPageCount = Math.min(MAX_IDLE_PAGE_COUNT, capacityBytes / 8 / RowBlock.PAGE_BYTES);
    synchronized (idlePages) {
      for (int index = 0; index < blocks.length && idlePages.size() < maxPageCount; index++) {
        byte[] data = blocks[index].data;
        if (data.length == RowBlock.PAGE_BYTES + Bytes.PADDING_BYTES
            && (index == 0 || data != blocks[index - 1].data)) {
          idlePages.addLast(data);
        }
      }
    }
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
