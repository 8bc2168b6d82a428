package io.foldlake.storage;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The files of deleted objects, which later objects of the same namespace overwrite. Thread-safe.
 *
 * <p>Overwriting allocates no inode, disk block or cached page, which together are more than half
 * of the CPU time of a put while expiry runs (journal/storage-write-path.md).
 */
final class RecycledFiles {
  private static final int MAX_FILE_COUNT = 4096;

  /** A file that has seen this many calls of {@link #takeIdlePaths} is idle. */
  private static final int IDLE_SWEEP_COUNT = 2;

  private static final Comparator<RecycledFile> SIZE_ORDER =
      Comparator.comparingLong(RecycledFile::sizeBytes).thenComparing(RecycledFile::path);

  private record RecycledFile(String path, long sizeBytes, long sweepNumber) {}

  private final Map<String, NavigableSet<RecycledFile>> filesByNamespace = new TreeMap<>();
  private int fileCount;
  private long totalBytes;
  private long sweepNumber;

  synchronized boolean hasCapacity() {
    return fileCount < MAX_FILE_COUNT;
  }

  synchronized long getTotalBytes() {
    return totalBytes;
  }

  synchronized void addPath(String namespace, String path, long sizeBytes) {
    filesByNamespace
        .computeIfAbsent(namespace, _ -> new TreeSet<>(SIZE_ORDER))
        .add(new RecycledFile(path, sizeBytes, sweepNumber));
    fileCount++;
    totalBytes += sizeBytes;
  }

  /** Removes and returns the file whose size is nearest to {@code sizeBytes}, if there is any. */
  synchronized @Nullable String takePath(String namespace, long sizeBytes) {
    NavigableSet<RecycledFile> files = filesByNamespace.get(namespace);
    if (files == null || files.isEmpty()) {
      return null;
    }
    RecycledFile probe = new RecycledFile("", sizeBytes, 0);
    RecycledFile smaller = files.lower(probe);
    RecycledFile larger = files.ceiling(probe);
    RecycledFile nearest =
        larger == null
                || (smaller != null
                    && sizeBytes - smaller.sizeBytes() < larger.sizeBytes() - sizeBytes)
            ? smaller
            : larger;
    return removeFile(files, requireNonNull(nearest));
  }

  /** Removes and returns the paths that were added before the previous call. */
  synchronized List<String> takeIdlePaths() {
    sweepNumber++;
    List<String> idlePaths = new ArrayList<>();
    for (NavigableSet<RecycledFile> files : filesByNamespace.values()) {
      for (RecycledFile file : List.copyOf(files)) {
        if (sweepNumber - file.sweepNumber() >= IDLE_SWEEP_COUNT) {
          idlePaths.add(removeFile(files, file));
        }
      }
    }
    filesByNamespace.values().removeIf(NavigableSet::isEmpty);
    return idlePaths;
  }

  private String removeFile(NavigableSet<RecycledFile> files, RecycledFile file) {
    files.remove(file);
    fileCount--;
    totalBytes -= file.sizeBytes();
    return file.path();
  }
}
