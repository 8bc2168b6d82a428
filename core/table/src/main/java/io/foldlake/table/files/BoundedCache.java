package io.foldlake.table.files;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe map with a bound on the total size of its values. Unlike a frequency-based cache it
 * admits every new entry, since the newest runs are those that are needed next.
 */
public final class BoundedCache<K, V> {
  /** Which entry leaves a full cache. */
  public enum Eviction {
    OLDEST,
    LEAST_RECENTLY_USED
  }

  private record Entry<V>(Object owner, V value, long sizeBytes) {}

  private volatile long capacityBytes;
  private final LinkedHashMap<K, Entry<V>> entries;
  private final Consumer<V> removalListener;
  private long sizeBytes;

  public BoundedCache(long capacityBytes, Eviction eviction) {
    this(capacityBytes, eviction, value -> {});
  }

  /** {@code removalListener} receives each value that leaves the cache, and must not block. */
  public BoundedCache(long capacityBytes, Eviction eviction, Consumer<V> removalListener) {
    this.capacityBytes = capacityBytes;
    this.removalListener = removalListener;
    entries = new LinkedHashMap<>(16, 0.75f, eviction == Eviction.LEAST_RECENTLY_USED);
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public synchronized void setCapacityBytes(long newCapacityBytes) {
    capacityBytes = newCapacityBytes;
    evictEntries();
  }

  public synchronized long getSizeBytes() {
    return sizeBytes;
  }

  public synchronized @Nullable V getValue(K key) {
    Entry<V> entry = entries.get(key);
    return entry == null ? null : entry.value();
  }

  /** Adds or replaces an entry, unless it alone exceeds the capacity. */
  public synchronized void putValue(Object owner, K key, V value, long valueBytes) {
    removeValue(key);
    if (valueBytes > capacityBytes) {
      return;
    }
    entries.put(key, new Entry<>(owner, value, valueBytes));
    sizeBytes += valueBytes;
    evictEntries();
  }

  private void evictEntries() {
    while (sizeBytes > capacityBytes) {
      releaseEntry(entries.pollFirstEntry().getValue());
    }
  }

  public synchronized void removeValue(K key) {
    Entry<V> entry = entries.remove(key);
    if (entry != null) {
      releaseEntry(entry);
    }
  }

  /** Removes the entries that were added with {@code owner}. */
  public synchronized void removeValuesOf(Object owner) {
    for (Iterator<Entry<V>> iterator = entries.values().iterator(); iterator.hasNext(); ) {
      Entry<V> entry = iterator.next();
      if (entry.owner().equals(owner)) {
        releaseEntry(entry);
        iterator.remove();
      }
    }
  }

  private void releaseEntry(Entry<V> entry) {
    sizeBytes -= entry.sizeBytes();
    removalListener.accept(entry.value());
  }
}
