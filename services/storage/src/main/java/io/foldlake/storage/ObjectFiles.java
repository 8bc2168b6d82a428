package io.foldlake.storage;

import io.foldlake.runtime.Disk;
import io.foldlake.store.ObjectName;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copies that have a file each. The directories are their only index. Thread-safe.
 *
 * <p>Invariant: a file under an object's name was complete and synced before it got that name.
 */
final class ObjectFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectFiles.class);
  static final String ROOT = "objects";
  private static final String TEMPORARY_PREFIX = "tmp-";

  private final Disk disk;
  private final TransferBuffers buffers;
  private final RecycledFiles recycledFiles = new RecycledFiles();
  private final Set<String> durableNamespaces = ConcurrentHashMap.newKeySet();
  private final AtomicLong temporaryFileNumber;
  private final AtomicLong fileCount = new AtomicLong();
  private final AtomicLong usedBytes = new AtomicLong();

  /**
   * Opens the directory tree and deletes temporary files and empty namespaces.
   *
   * @param randomBits keeps temporary names distinct from those of earlier processes. After a power
   *     loss during a rename, such a name can be a second link to an object's file, so a write to
   *     one whose deletion failed would overwrite that object
   */
  ObjectFiles(Disk disk, TransferBuffers buffers, long randomBits) {
    this.disk = disk;
    this.buffers = buffers;
    temporaryFileNumber = new AtomicLong(randomBits >>> 2);
    try {
      for (String namespace : listNamespaces()) {
        String directory = getDirectory(namespace);
        List<String> entries = disk.list(directory);
        for (String entry : entries) {
          if (entry.startsWith(TEMPORARY_PREFIX)) {
            disk.delete(directory + "/" + entry);
          }
        }
        if (entries.isEmpty()) {
          disk.delete(directory);
        }
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete the temporary files of the previous run: {}", e.toString());
    }
  }

  static String getPath(String name) {
    ObjectName parsed = ObjectName.parseName(name);
    return getDirectory(parsed.namespace()) + "/" + parsed.placementKey() + "." + parsed.suffix();
  }

  /** Returns the sorted names in {@code namespace}. Files that are not objects are ignored. */
  static List<String> listNames(Disk disk, String namespace) throws IOException {
    List<String> names = new ArrayList<>();
    for (String entry : disk.list(getDirectory(namespace))) {
      int separatorIndex = entry.indexOf('.');
      if (separatorIndex > 0) {
        String name =
            namespace
                + "/"
                + entry.substring(0, separatorIndex)
                + "/"
                + entry.substring(separatorIndex + 1);
        if (ObjectName.isValidName(name)) {
          names.add(name);
        }
      }
    }
    Collections.sort(names);
    return names;
  }

  List<String> listNamespaces() throws IOException {
    return disk.list(ROOT);
  }

  ObjectFileWriter createWriter(String name, int sizeBytes) throws IOException {
    String namespace = ObjectName.parseName(name).namespace();
    String recycledPath = recycledFiles.takePath(namespace, sizeBytes);
    String path = recycledPath != null ? recycledPath : createTemporaryPath(namespace);
    if (durableNamespaces.contains(namespace)) {
      try {
        return new ObjectFileWriter(disk, buffers, path, name, sizeBytes);
      } catch (NoSuchFileException e) {
        durableNamespaces.remove(namespace);
      }
    }
    disk.createDirectories(ROOT);
    disk.createDirectories(getDirectory(namespace));
    durableNamespaces.add(namespace);
    return new ObjectFileWriter(disk, buffers, path, name, sizeBytes);
  }

  /** Gives a complete file its name, replacing any earlier copy. The caller syncs the namespace. */
  void renameFile(ObjectFileWriter writer) throws IOException {
    String path = getPath(writer.getName());
    long replacedBytes = disk.findFileSizeBytes(path);
    usedBytes.addAndGet(writer.renameFile(path) - Math.max(0, replacedBytes));
    if (replacedBytes < 0) {
      fileCount.incrementAndGet();
    }
  }

  void syncNamespace(String namespace) throws IOException {
    disk.syncDirectory(getDirectory(namespace));
  }

  /** Returns -1 if the object has no file. */
  long findFileBytes(String name) throws IOException {
    return disk.findFileSizeBytes(getPath(name));
  }

  /**
   * Removes the files of those {@code names} that have one, durably unless the disk refuses that.
   *
   * @param maxRecycledBytes the disk space that the files which wait for reuse may keep, or a
   *     negative number to delete the files
   */
  void removeFiles(Collection<String> names, long maxRecycledBytes) throws IOException {
    Map<String, List<String>> namesByNamespace = new TreeMap<>();
    for (String name : names) {
      if (findFileBytes(name) >= 0) {
        namesByNamespace
            .computeIfAbsent(ObjectName.parseName(name).namespace(), _ -> new ArrayList<>())
            .add(name);
      }
    }
    for (Map.Entry<String, List<String>> entry : namesByNamespace.entrySet()) {
      removeNamespaceFiles(entry.getKey(), entry.getValue(), maxRecycledBytes);
    }
  }

  private void removeNamespaceFiles(String namespace, List<String> names, long maxRecycledBytes)
      throws IOException {
    List<String> renamedPaths = new ArrayList<>();
    try {
      for (String name : names) {
        String targetPath =
            maxRecycledBytes >= 0 && recycledFiles.hasCapacity()
                ? createTemporaryPath(namespace)
                : null;
        if (removeFile(name, targetPath) && targetPath != null) {
          renamedPaths.add(targetPath);
        }
      }
      // Before any reuse, or a power loss could leave a reused file under an object's name.
      syncNamespace(namespace);
      while (!renamedPaths.isEmpty()) {
        long sizeBytes = disk.getFileSizeBytes(renamedPaths.getLast());
        if (recycledFiles.getTotalBytes() + sizeBytes > maxRecycledBytes) {
          disk.createFile(renamedPaths.getLast()).close();
          sizeBytes = 0;
        }
        recycledFiles.addPath(namespace, renamedPaths.removeLast(), sizeBytes);
      }
    } catch (IOException e) {
      // A full disk can refuse a rename or a sync, and must still be able to free space.
      LOG.debug("Cannot recycle files of namespace {}", namespace, e);
      for (String path : renamedPaths) {
        disk.delete(path);
      }
      for (String name : names) {
        removeFile(name, null);
      }
    }
  }

  /** Deletes an object's file, or renames it to {@code targetPath}. Returns whether it existed. */
  private boolean removeFile(String name, @Nullable String targetPath) throws IOException {
    String path = getPath(name);
    long fileBytes = disk.findFileSizeBytes(path);
    if (fileBytes >= 0) {
      if (targetPath == null) {
        disk.delete(path);
      } else {
        disk.rename(path, targetPath);
      }
      fileCount.decrementAndGet();
      usedBytes.addAndGet(-fileBytes);
    }
    return fileBytes >= 0;
  }

  /** Deletes the recycled files that have waited since before the previous call. */
  void deleteIdleFiles() throws IOException {
    for (String path : recycledFiles.takeIdlePaths()) {
      disk.delete(path);
    }
  }

  /**
   * Recomputes the usage counters, which concurrent changes can leave inexact until the next call.
   * Returns the names of the files of at most {@code smallFileBytes}.
   */
  List<String> recountFiles(int smallFileBytes) throws IOException {
    long countError = fileCount.get();
    long bytesError = usedBytes.get();
    List<String> smallNames = new ArrayList<>();
    for (String namespace : listNamespaces()) {
      for (String name : listNames(disk, namespace)) {
        long fileBytes = findFileBytes(name);
        countError--;
        bytesError -= Math.max(0, fileBytes);
        if (fileBytes >= 0 && fileBytes <= smallFileBytes) {
          smallNames.add(name);
        }
      }
    }
    fileCount.addAndGet(-countError);
    usedBytes.addAndGet(-bytesError);
    return smallNames;
  }

  long getFileCount() {
    return Math.max(0, fileCount.get());
  }

  long getUsedBytes() {
    return Math.max(0, usedBytes.get());
  }

  private String createTemporaryPath(String namespace) {
    return getDirectory(namespace) + "/" + TEMPORARY_PREFIX + temporaryFileNumber.incrementAndGet();
  }

  private static String getDirectory(String namespace) {
    return ROOT + "/" + namespace;
  }
}
