package io.foldlake.runtime;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A least-recently-used cache bounded by weight, in which concurrent misses of a key share one
 * load. Loads block outside the monitor, and eviction is deterministic, as the simulation requires.
 */
public final class LoadingCache<K, V> {
  private final LinkedHashMap<K, V> values = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<K, CompletableFuture<V>> runningLoads = new HashMap<>();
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
    CompletableFuture<V> load;
    boolean isLoader;
    synchronized (this) {
      V value = values.get(key);
      if (value != null) {
        return value;
      }
      isLoader = !runningLoads.containsKey(key);
      load = runningLoads.computeIfAbsent(key, _ -> new CompletableFuture<>());
    }
    if (isLoader) {
      runLoad(key, loader, load);
    }
    return Futures.join(load);
  }

  private void runLoad(K key, Supplier<V> loader, CompletableFuture<V> load) {
    try {
      V value;
      try {
        value = loader.get();
        putValue(key, value);
      } finally {
        synchronized (this) {
          runningLoads.remove(key);
        }
      }
      load.complete(value);
    } catch (RuntimeException | Error e) {
      load.completeExceptionally(e);
    }
  }
}
