package io.foldlake.storage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The emptied files of deleted objects, which later objects of the same namespace are written to.
 * Thread-safe.
 *
 * <p>Without a journal, ext4 searches past all recently deleted inodes on every creation, which
 * doubles the CPU time of a small put while expiry runs (journal/storage-write-path.md).
 */
final class RecycledFiles {
  private static final int MAX_FILE_COUNT = 4096;

  /** By namespace, oldest first. */
  private final Map<String, Deque<String>> pathsByNamespace = new TreeMap<>();

  private final Set<String> usedNamespaces = new HashSet<>();
  private int fileCount;

  synchronized boolean hasCapacity() {
    return fileCount < MAX_FILE_COUNT;
  }

  synchronized void addPath(String namespace, String path) {
    pathsByNamespace.computeIfAbsent(namespace, _ -> new ArrayDeque<>()).addLast(path);
    fileCount++;
  }

  synchronized @Nullable String takePath(String namespace) {
    usedNamespaces.add(namespace);
    Deque<String> paths = pathsByNamespace.get(namespace);
    if (paths == null || paths.isEmpty()) {
      return null;
    }
    fileCount--;
    return paths.removeLast();
  }

  /** Removes and returns the paths of the namespaces that had no write since the previous call. */
  synchronized List<String> takeIdlePaths() {
    List<String> idlePaths = new ArrayList<>();
    pathsByNamespace.forEach((namespace, paths) -> {
      if (!usedNamespaces.contains(namespace)) {
        idlePaths.addAll(paths);
      }
    });
    pathsByNamespace.keySet().retainAll(usedNamespaces);
    usedNamespaces.clear();
    fileCount -= idlePaths.size();
    return idlePaths;
  }
}
