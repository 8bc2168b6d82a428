package io.foldlake.runtime;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Lets concurrent callers share one load of a key. It retains no result. Thread-safe. */
public final class SharedLoads<K, V> {
  private final Map<K, CompletableFuture<V>> runningLoads = new ConcurrentHashMap<>();

  /**
   * Returns the result of the running load of {@code key}, or else runs {@code loader}. Another
   * load can have ended since the caller's cache miss, so {@code loader} checks that cache again.
   */
  public V loadValue(K key, Supplier<V> loader) {
    // Before the load is visible, so that no other caller receives the abort.
    NonBlocking.checkBlockingAllowed();
    var load = new CompletableFuture<V>();
    CompletableFuture<V> running = runningLoads.putIfAbsent(key, load);
    if (running != null) {
      return Futures.join(running);
    }
    try {
      V value;
      try {
        value = loader.get();
      } finally {
        runningLoads.remove(key);
      }
      load.complete(value);
    } catch (RuntimeException | Error e) {
      load.completeExceptionally(e);
    }
    return Futures.join(load);
  }
}
