package io.foldlake.storage;

import io.foldlake.runtime.Disk;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The most recently read object files, kept open so that a point read is one system call.
 * Thread-safe.
 */
final class OpenFileCache {
  private static final int MAX_FILE_COUNT = 1024;

  private final long maxFileCount;

  OpenFileCache(Disk disk) {
    maxFileCount = Math.min(MAX_FILE_COUNT, disk.getMaxCachedFileCount());
  }

  interface ReaderFactory {
    ObjectFileReader openReader(String name) throws IOException;
  }

  private final LinkedHashMap<String, ObjectFileReader> readers =
      new LinkedHashMap<>(16, 0.75f, true);
  private long invalidationCount;

  /** Returns a new reference to the open file of {@code name}, which the caller closes. */
  synchronized @Nullable ObjectFileReader acquireReader(String name) {
    ObjectFileReader reader = readers.get(name);
    if (reader != null) {
      reader.addReference();
    }
    return reader;
  }

  /** Opens a file and returns a reference to it, which the caller closes. */
  ObjectFileReader openReader(String name, ReaderFactory factory) throws IOException {
    long initialInvalidationCount;
    synchronized (this) {
      initialInvalidationCount = invalidationCount;
    }
    ObjectFileReader reader = factory.openReader(name);
    ObjectFileReader evicted = null;
    synchronized (this) {
      // After a concurrent invalidation, the file that was opened may be deleted or replaced.
      if (invalidationCount == initialInvalidationCount
          && readers.putIfAbsent(name, reader) == null) {
        reader.addReference();
        if (readers.size() > maxFileCount) {
          evicted = readers.pollFirstEntry().getValue();
        }
      }
    }
    if (evicted != null) {
      evicted.close();
    }
    return reader;
  }

  /**
   * Closes the file of {@code name}. Called after the file is deleted, replaced or found damaged.
   */
  void invalidateReader(String name) {
    ObjectFileReader reader;
    synchronized (this) {
      invalidationCount++;
      reader = readers.remove(name);
    }
    if (reader != null) {
      reader.close();
    }
  }

  void invalidateAllReaders() {
    List<String> names;
    synchronized (this) {
      names = List.copyOf(readers.keySet());
    }
    names.forEach(this::invalidateReader);
  }
}
