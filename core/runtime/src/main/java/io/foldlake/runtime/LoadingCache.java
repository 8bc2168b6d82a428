package io.foldlake.runtime;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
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
  private final Map<K, V> values = new LinkedHashMap<>(16, 0.75f, true);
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
    for (Iterator<V> oldest = values.values().iterator();
        weight > maxWeight && values.size() > 1; ) {
      weight -= weigher.applyAsLong(oldest.next());
      oldest.remove();
    }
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
