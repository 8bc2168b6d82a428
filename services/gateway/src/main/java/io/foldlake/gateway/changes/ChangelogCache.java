package io.foldlake.gateway.changes;

import io.foldlake.gateway.call.GatewayCounters;
import io.foldlake.runtime.Scheduler;
import io.foldlake.runtime.WorkClass;
import io.foldlake.server.owner.TaskQueue;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Shares what is loaded from changelog files among the readers of a gateway, and bounds their
 * read-ahead. Live and lagging readers find each other's entries, but add to separate regions, so
 * that a lagging reader never evicts what live readers need. An entry counts against its region
 * until it is freed. Thread-safe.
 */
public final class ChangelogCache {
  private static final int MAX_READ_AHEAD_BYTES = 32 << 20;

  /** What an entry is assumed to hold on the heap. */
  static final int ENTRY_OVERHEAD_BYTES = 16 << 10;

  /**
   * One snapshot wakes every change stream, and each that converts a batch takes a thread and
   * memory.
   */
  private static final int ENCODING_TASK_COUNT =
      Math.clamp(
          Math.min(
              Runtime.getRuntime().maxMemory() >> 26,
              2L * Runtime.getRuntime().availableProcessors()),
          4,
          256);

  /**
   * How a missing entry is loaded.
   *
   * @param estimator returns the value's size until {@code weigher} can measure it
   * @param starter starts the load, and does not block
   * @param disposer frees the value after its last use
   */
  record Loader<T>(
      LongSupplier estimator,
      Supplier<CompletableFuture<T>> starter,
      ToLongFunction<T> weigher,
      Consumer<T> disposer) {}

  private final Scheduler scheduler;
  private final GatewayCounters counters;
  private final Map<Object, Entry<?>> entries = new HashMap<>();
  private final Region liveRegion = new Region();
  private final Region laggingRegion = new Region();
  private final long maxRegionBytes;
  private final DecodedColumnCache decodedColumns;
  private final FilterRegistry filters = new FilterRegistry();
  private final Executor liveEncodingExecutor;
  private final Executor laggingEncodingExecutor;

  public ChangelogCache(Scheduler scheduler, long maxBytes, GatewayCounters counters) {
    this.scheduler = scheduler;
    this.counters = counters;
    this.decodedColumns = new DecodedColumnCache(maxBytes / 4);
    this.maxRegionBytes = maxBytes / 2;
    this.liveEncodingExecutor = createEncodingExecutor(scheduler, true);
    this.laggingEncodingExecutor = createEncodingExecutor(scheduler, false);
  }

  private static Executor createEncodingExecutor(Scheduler scheduler, boolean isLive) {
    TaskQueue tasks =
        new TaskQueue(
            scheduler.getExecutor(getWorkClass(isLive)), ENCODING_TASK_COUNT, Long.MAX_VALUE);
    return task -> tasks.addTask(task, 0);
  }

  /** Returns the executor on which live or lagging readers decode and encode batches. */
  public Executor getEncodingExecutor(boolean isLive) {
    return isLive ? liveEncodingExecutor : laggingEncodingExecutor;
  }

  /**
   * Returns the entry of {@code key}, which the caller must release, and starts {@code loader} if
   * there is none or its load has failed.
   */
  @SuppressWarnings("unchecked") // Equal keys have the same type of value.
  <T> Entry<T> acquireEntry(Object key, boolean isLive, Loader<T> loader) {
    Entry<T> entry;
    synchronized (this) {
      Entry<T> existing = (Entry<T>) entries.get(key);
      if (existing != null && !existing.value.isCompletedExceptionally()) {
        existing.addReader();
        return existing;
      }
      entry = new Entry<>(this, key, isLive ? liveRegion : laggingRegion, loader.disposer());
      entry.setSizeBytes(loader.estimator().getAsLong() + ENTRY_OVERHEAD_BYTES);
      entries.put(key, entry);
    }
    var _ =
        CompletableFuture.completedFuture(loader.starter())
            .thenCompose(Supplier::get)
            .whenComplete((value, error) -> {
              if (error == null) {
                entry.setSizeBytes(loader.weigher().applyAsLong(value) + ENTRY_OVERHEAD_BYTES);
                entry.value.complete(value);
              } else {
                entry.value.completeExceptionally(error);
              }
            });
    return entry;
  }

  /** Runs {@code load} in the work class of a live or a lagging reader. */
  <T> CompletableFuture<T> submitLoad(boolean isLive, Supplier<T> load) {
    return scheduler.submit(getWorkClass(isLive), () -> runLoad(isLive, load));
  }

  /** As {@link #submitLoad}, on {@link #getEncodingExecutor}. */
  <T> CompletableFuture<T> submitConversion(boolean isLive, Supplier<T> conversion) {
    return CompletableFuture.supplyAsync(
        () -> runLoad(isLive, conversion), getEncodingExecutor(isLive));
  }

  private <T> T runLoad(boolean isLive, Supplier<T> load) {
    if (!isLive) {
      scheduler.getCommitGate().awaitTurn();
    }
    return load.get();
  }

  static WorkClass getWorkClass(boolean isLive) {
    return isLive ? WorkClass.INTERACTIVE : WorkClass.BULK;
  }

  FilterRegistry getFilters() {
    return filters;
  }

  DecodedColumnCache getDecodedColumns() {
    return decodedColumns;
  }

  /**
   * Returns how much one reader may hold if it reads ahead: as much as no reader holds. That gives
   * each of n readers with different entries 1/(n + 1) of the region.
   */
  synchronized long getReadAheadBytes(boolean isLive) {
    Region region = isLive ? liveRegion : laggingRegion;
    return Math.min(MAX_READ_AHEAD_BYTES, maxRegionBytes - region.heldBytes);
  }

  /** Drops all entries; those in use are freed after their last use. */
  public synchronized void clearEntries() {
    entries.clear();
    liveRegion.evictEntries(0);
    laggingRegion.evictEntries(0);
  }

  /** The live region also uses what the lagging one leaves free. */
  private void evictExcessEntries() {
    laggingRegion.evictEntries(maxRegionBytes);
    liveRegion.evictEntries(Math.max(maxRegionBytes, 2 * maxRegionBytes - laggingRegion.sizeBytes));
  }

  /** A value that is loaded or loading. The cache's monitor guards its state. */
  static final class Entry<T> {
    private final ChangelogCache cache;
    private final Object key;
    private final Region region;
    private final CompletableFuture<T> value = new CompletableFuture<>();
    private final Consumer<T> disposer;
    private volatile long sizeBytes;
    private int readerCount = 1;
    private boolean isFreed;

    private Entry(ChangelogCache cache, Object key, Region region, Consumer<T> disposer) {
      this.cache = cache;
      this.key = key;
      this.region = region;
      this.disposer = disposer;
    }

    CompletableFuture<T> getValue() {
      return value;
    }

    long getSizeBytes() {
      return sizeBytes;
    }

    void releaseEntry() {
      synchronized (cache) {
        if (--readerCount > 0) {
          return;
        }
        region.heldBytes -= sizeBytes;
        if (equals(cache.entries.get(key))) {
          region.idleEntries.addLast(this);
          cache.evictExcessEntries();
        } else {
          freeEntry();
        }
      }
    }

    private void addReader() {
      if (readerCount++ == 0) {
        region.idleEntries.remove(this);
        region.heldBytes += sizeBytes;
      }
    }

    private void setSizeBytes(long newSizeBytes) {
      synchronized (cache) {
        if (!isFreed) {
          long addedBytes = newSizeBytes - sizeBytes;
          sizeBytes = newSizeBytes;
          region.heldBytes += readerCount > 0 ? addedBytes : 0;
          region.addBytes(addedBytes);
          cache.evictExcessEntries();
        }
      }
    }

    private void freeEntry() {
      isFreed = true;
      cache.entries.remove(key, this);
      region.addBytes(-sizeBytes);
      var _ = value.thenAccept(disposer);
    }
  }

  private final class Region {
    /** The entries without a reader, the least recently used first. */
    private final SequencedSet<Entry<?>> idleEntries = new LinkedHashSet<>();

    private long sizeBytes;

    /** The part of {@code sizeBytes} in entries that have a reader. */
    private long heldBytes;

    void evictEntries(long keptBytes) {
      while (sizeBytes > keptBytes && !idleEntries.isEmpty()) {
        idleEntries.removeFirst().freeEntry();
      }
    }

    void addBytes(long count) {
      sizeBytes += count;
      counters.cachedChangelogBytes.add(count);
    }
  }
}
