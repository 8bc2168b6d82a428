package io.foldlake.gateway;

import io.foldlake.runtime.Scheduler;
import io.foldlake.runtime.WorkClass;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Shares what is loaded from changelog files among the readers of a gateway. Live and lagging
 * readers find each other's entries, but add to separate first-in, first-out queues, so that a
 * lagging reader never evicts what live readers need. Thread-safe.
 */
final class ChangelogCache {
  private static final int MIN_READ_AHEAD_BYTES = 4 << 20;
  private static final int MAX_READ_AHEAD_BYTES = 32 << 20;

  private final AtomicInteger readerCount = new AtomicInteger();
  private final Scheduler scheduler;
  private final GatewayCounters counters;
  private final Map<Object, Entry<?>> entries = new HashMap<>();
  private final EvictionQueue liveQueue;
  private final EvictionQueue laggingQueue;
  private final DecodedColumnCache decodedColumns;

  ChangelogCache(Scheduler scheduler, long maxBytes, GatewayCounters counters) {
    this.scheduler = scheduler;
    this.counters = counters;
    this.decodedColumns = new DecodedColumnCache(maxBytes / 4);
    this.laggingQueue = new EvictionQueue(maxBytes / 4);
    this.liveQueue = new EvictionQueue(maxBytes - maxBytes / 4);
  }

  /**
   * Returns the entry of {@code key}, which the caller must release, and starts {@code loader} if
   * there is none or its load has failed. {@code disposer} frees the value after its last use.
   */
  @SuppressWarnings("unchecked") // Equal keys have the same type of value.
  synchronized <T> Entry<T> acquireEntry(
      Object key,
      long sizeBytes,
      boolean isLive,
      WorkClass workClass,
      Supplier<T> loader,
      Consumer<T> disposer) {
    Entry<T> entry = (Entry<T>) entries.get(key);
    if (entry != null && !entry.value.isCompletedExceptionally()) {
      entry.referenceCount.incrementAndGet();
      return entry;
    }
    entry = new Entry<>(key, sizeBytes, scheduler.submit(workClass, loader), disposer);
    entries.put(key, entry);
    (isLive ? liveQueue : laggingQueue).addEntry(entry);
    return entry;
  }

  DecodedColumnCache getDecodedColumns() {
    return decodedColumns;
  }

  void addReaders(int count) {
    readerCount.addAndGet(count);
  }

  /**
   * Returns how much one reader may fetch ahead. One storage node delivers a segment far slower
   * than a reader takes it, so several must be under way.
   */
  int getReadAheadBytes() {
    return Math.clamp(
        2 * laggingQueue.maxBytes / Math.max(1, readerCount.get()),
        MIN_READ_AHEAD_BYTES,
        MAX_READ_AHEAD_BYTES);
  }

  /** Drops all entries; those in use are freed after their last use. */
  synchronized void clearEntries() {
    liveQueue.evictEntries(0);
    laggingQueue.evictEntries(0);
  }

  /** A value that is loaded or loading. */
  static final class Entry<T> {
    private final Object key;
    private final long sizeBytes;
    private final CompletableFuture<T> value;
    private final Consumer<T> disposer;

    /** Starts with the references of the cache and of the first reader. */
    private final AtomicInteger referenceCount = new AtomicInteger(2);

    private Entry(Object key, long sizeBytes, CompletableFuture<T> value, Consumer<T> disposer) {
      this.key = key;
      this.sizeBytes = sizeBytes;
      this.value = value;
      this.disposer = disposer;
    }

    CompletableFuture<T> getValue() {
      return value;
    }

    long getSizeBytes() {
      return sizeBytes;
    }

    void releaseEntry() {
      if (referenceCount.decrementAndGet() == 0) {
        var _ = value.thenAccept(disposer);
      }
    }
  }

  private final class EvictionQueue {
    private final Deque<Entry<?>> queued = new ArrayDeque<>();
    private final long maxBytes;
    private long sizeBytes;

    EvictionQueue(long maxBytes) {
      this.maxBytes = maxBytes;
    }

    void addEntry(Entry<?> entry) {
      queued.addLast(entry);
      addBytes(entry.sizeBytes);
      evictEntries(maxBytes);
    }

    void evictEntries(long keptBytes) {
      while (sizeBytes > keptBytes) {
        Entry<?> evicted = queued.removeFirst();
        entries.remove(evicted.key, evicted);
        addBytes(-evicted.sizeBytes);
        evicted.releaseEntry();
      }
    }

    private void addBytes(long count) {
      sizeBytes += count;
      counters.cachedChangelogBytes.add(count);
    }
  }
}
