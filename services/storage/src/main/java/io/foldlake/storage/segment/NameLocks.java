package io.foldlake.storage.segment;

import io.foldlake.runtime.Futures;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Exclusive locks of names. A task takes all of its names at once, so there is no deadlock. */
final class NameLocks {
  private final Map<String, CompletableFuture<Boolean>> releasesByName = new HashMap<>();

  /** Blocks until none of {@code names} is locked, and returns the action that unlocks them. */
  Runnable lockNames(Collection<String> names) {
    var release = new CompletableFuture<Boolean>();
    while (true) {
      CompletableFuture<Boolean> conflict = null;
      synchronized (this) {
        for (String name : names) {
          conflict = conflict == null ? releasesByName.get(name) : conflict;
        }
        if (conflict == null) {
          names.forEach(name -> releasesByName.put(name, release));
          break;
        }
      }
      Futures.join(conflict);
    }
    return () -> {
      synchronized (this) {
        names.forEach(releasesByName::remove);
      }
      release.complete(true);
    };
  }
}
