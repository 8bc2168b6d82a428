package io.foldlake.runtime;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A least-recently-used cache bounded by weight, in which concurrent misses of a key share one
 * load. Loads block outside the monitor, and eviction is deterministic, as the simulation requires.
 */
public final class LoadingCache<K, V> {
  private final LinkedHashMap<K, V> values = new LinkedHashMap<>(16, 0.75f, true);
  private final SharedLoads<K, V> loads = new SharedLoads<>();
  private final long maxWeight;
  private final ToLongFunction<V> weigher;
  private long weight;

  public LoadingCache(long maxWeight, ToLongFunction<V> weigher) {
    this.maxWeight = maxWeight;
    this.weigher = weigher;
  }

  public synchronized @Nullable V findValue(K key) {
    return values.get(key);
  }

  public synchronized void putValue(K key, V value) {
    if (values.putIfAbsent(key, value) == null) {
      weight += weigher.applyAsLong(value);
    }
    while (weight > maxWeight && values.size() > 1) {
      removeOldestValue();
    }
  }

  public synchronized long getWeight() {
    return weight;
  }

  public synchronized List<V> listValues() {
    return List.copyOf(values.values());
  }

  /** Removes the least recently used value, unless it is the only one. Returns whether it did. */
  public synchronized boolean removeOldestValue() {
    if (values.size() <= 1) {
      return false;
    }
    weight -= weigher.applyAsLong(values.pollFirstEntry().getValue());
    return true;
  }

  public V getValue(K key, Supplier<V> loader) {
    V cached = findValue(key);
    return cached != null ? cached : loads.loadValue(key, () -> loadValue(key, loader));
  }

  private V loadValue(K key, Supplier<V> loader) {
    V value = findValue(key);
    if (value == null) {
      value = loader.get();
      putValue(key, value);
    }
    return value;
  }
}
