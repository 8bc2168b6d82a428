package io.foldlake.storage;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The most recently read object files, kept open so that a point read is one system call.
 * Thread-safe.
 */
final class OpenFileCache {
  /** Leaves most of the process's descriptors to sockets, uploads and the coordinator's log. */
  private static final long MAX_FILE_COUNT =
      Math.min(
          1024,
          ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                  .getMaxFileDescriptorCount()
              / 8);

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
        if (readers.size() > MAX_FILE_COUNT) {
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
