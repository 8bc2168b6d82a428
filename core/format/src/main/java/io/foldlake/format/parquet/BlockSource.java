package io.foldlake.format.parquet;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of one operation. A cache miss loads all the blocks that the operation is about to
 * need and holds them, so that reads are batched and eviction cannot cause a second read. Not
 * thread-safe.
 */
final class BlockSource {
  /** Receives the results of prefetching loads, which the compiler would otherwise remove. */
  long prefetchSink;

  private final BlockStore store;
  private boolean shouldCache;
  private final Consumer<BitSet> planner;
  private @Nullable Block @Nullable [] heldBlocks;

  /** {@code planner} sets the indexes of the blocks to load on a miss. */
  BlockSource(BlockStore store, boolean shouldCache, Consumer<BitSet> planner) {
    this.store = store;
    this.shouldCache = shouldCache;
    this.planner = planner;
  }

  /** Returns whether no miss has been served yet. */
  boolean isFirstMiss() {
    return heldBlocks == null;
  }

  void enableCaching() {
    shouldCache = true;
  }

  Block getBlock(int index) {
    Block block = store.getCachedBlock(index);
    return block != null ? block : getMissingBlock(index);
  }

  DataPage getPage(int index) {
    return (DataPage) getBlock(index);
  }

  private Block getMissingBlock(int index) {
    @Nullable Block[] previous = heldBlocks;
    Block held = previous == null ? null : previous[index];
    if (held != null) {
      return held;
    }
    BitSet indexes = new BitSet();
    indexes.set(index);
    planner.accept(indexes);
    @Nullable Block[] blocks = new Block[store.directory.getBlockCount()];
    for (int next = indexes.nextSetBit(0);
        previous != null && next >= 0;
        next = indexes.nextSetBit(next + 1)) {
      blocks[next] = previous[next];
    }
    heldBlocks = blocks;
    store.loadBlocks(indexes, blocks, shouldCache);
    return requireNonNull(blocks[index]);
  }
}
