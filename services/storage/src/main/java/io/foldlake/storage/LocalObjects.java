package io.foldlake.storage;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Disk;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copies on one node's disk. The directories are the only index. Thread-safe.
 *
 * <p>Invariant: a file under an object's name was complete and synced before it got that name.
 */
final class LocalObjects {
  private static final Logger LOG = LoggerFactory.getLogger(LocalObjects.class);
  static final String ROOT = "objects";
  private static final String TEMPORARY_PREFIX = "tmp-";
  private static final int MAX_TOMBSTONE_COUNT = 1 << 16;

  private final Disk disk;
  private final Runnable damageListener;
  private final Consumer<String> unsyncedCopyListener;
  private final TransferBuffers buffers = new TransferBuffers();
  private final RecycledFiles recycledFiles = new RecycledFiles();
  private final OpenFileCache openFiles = new OpenFileCache();
  private final Set<String> durableNamespaces = ConcurrentHashMap.newKeySet();
  private final NavigableSet<String> damagedNames = new ConcurrentSkipListSet<>();
  private final AtomicLong temporaryFileNumber;
  private final AtomicLong objectCount = new AtomicLong();
  private final AtomicLong usedBytes = new AtomicLong();

  /** The most recently deleted names, oldest first. Guarded by itself. */
  private final LinkedHashSet<String> tombstones = new LinkedHashSet<>();

  /**
   * Opens the directory tree and deletes temporary files and empty namespaces.
   *
   * @param randomBits keeps temporary names distinct from those of earlier processes. After a power
   *     loss during a rename, such a name can be a second link to an object's file, so a write to
   *     one whose deletion failed would overwrite that object
   * @param unsyncedCopyListener gets the name of a copy that exists although its publication failed
   */
  LocalObjects(
      Disk disk, long randomBits, Runnable damageListener, Consumer<String> unsyncedCopyListener) {
    this.disk = disk;
    this.unsyncedCopyListener = unsyncedCopyListener;
    temporaryFileNumber = new AtomicLong(randomBits >>> 2);
    this.damageListener = damageListener;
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

  ObjectFileWriter createWriter(String name, int sizeBytes) throws IOException {
    String namespace = ObjectName.parseName(name).namespace();
    String directory = getDirectory(namespace);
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
    disk.createDirectories(directory);
    durableNamespaces.add(namespace);
    return new ObjectFileWriter(disk, buffers, path, name, sizeBytes);
  }

  /** Gives a complete file its name durably, replacing any earlier copy. */
  void publishObject(ObjectFileWriter writer) throws IOException {
    String name = writer.getName();
    ObjectName parsedName = ObjectName.parseName(name);
    String path = getPath(parsedName);
    long replacedBytes = disk.findFileSizeBytes(path);
    usedBytes.addAndGet(writer.renameFile(path) - Math.max(0, replacedBytes));
    if (replacedBytes < 0) {
      objectCount.incrementAndGet();
    }
    openFiles.invalidateReader(name);
    damagedNames.remove(name);
    // A deletion adds its tombstone first, so either it or this check removes the file.
    if (isDeleted(name)) {
      trimCopy(name);
      throw new FoldlakeException(
          ErrorCode.INVALID_ARGUMENT,
          "Object " + name + " was deleted, and its name cannot be reused");
    }
    try {
      syncNamespace(parsedName.namespace());
    } catch (IOException e) {
      unsyncedCopyListener.accept(name);
      throw e;
    }
  }

  void syncNamespace(String namespace) throws IOException {
    disk.syncDirectory(getDirectory(namespace));
  }

  /**
   * Reads as {@link #readRange} does if the object's file is already open, and else returns null.
   */
  @Nullable ObjectRange readRangeIfOpen(String name, long offset, int maxLength) {
    try (ObjectFileReader reader = openFiles.acquireReader(name)) {
      return reader == null ? null : reader.readRange(offset, maxLength);
    } catch (IOException e) {
      markDamaged(name, e);
      return null;
    }
  }

  /**
   * Reads at most {@code maxLength} bytes. Throws DATA_UNAVAILABLE for a missing or damaged copy.
   */
  ObjectRange readRange(String name, long offset, int maxLength) {
    ObjectRange range = readRangeIfOpen(name, offset, maxLength);
    if (range != null) {
      return range;
    }
    try (ObjectFileReader reader =
        openFiles.openReader(disk, buffers, getPath(ObjectName.parseName(name)), name)) {
      return reader.readRange(offset, maxLength);
    } catch (NoSuchFileException e) {
      throw new FoldlakeException(ErrorCode.DATA_UNAVAILABLE, "no copy");
    } catch (IOException e) {
      markDamaged(name, e);
      throw new FoldlakeException(ErrorCode.DATA_UNAVAILABLE, "damaged copy: " + e.getMessage(), e);
    }
  }

  /** Reads a whole copy, updates its damage mark, and returns whether it exists and is intact. */
  boolean verifyCopy(String name, RateLimiter rateLimiter) {
    try (ObjectFileReader reader =
        new ObjectFileReader(disk, buffers, getPath(ObjectName.parseName(name)), name)) {
      reader.verifyContent(rateLimiter);
      damagedNames.remove(name);
      return true;
    } catch (NoSuchFileException e) {
      damagedNames.remove(name);
    } catch (IOException e) {
      markDamaged(name, e);
    }
    return false;
  }

  boolean hasFile(String name) throws IOException {
    return disk.findFileSizeBytes(getPath(ObjectName.parseName(name))) >= 0;
  }

  /** Returns a live view of the names whose copies failed a read. */
  NavigableSet<String> getDamagedNames() {
    return Collections.unmodifiableNavigableSet(damagedNames);
  }

  /**
   * Deletes the copies of deleted objects and remembers the names, so that repair does not restore
   * them.
   *
   * @param maxRecycledBytes the disk space that the files which wait for reuse may keep
   */
  void deleteObjects(List<String> names, long maxRecycledBytes) throws IOException {
    Map<String, List<String>> namesByNamespace = new TreeMap<>();
    for (String name : names) {
      namesByNamespace
          .computeIfAbsent(ObjectName.parseName(name).namespace(), _ -> new ArrayList<>())
          .add(name);
      synchronized (tombstones) {
        if (tombstones.add(name) && tombstones.size() > MAX_TOMBSTONE_COUNT) {
          tombstones.removeFirst();
        }
      }
    }
    for (Map.Entry<String, List<String>> entry : namesByNamespace.entrySet()) {
      recycleFiles(entry.getKey(), entry.getValue(), maxRecycledBytes);
    }
  }

  private void recycleFiles(String namespace, List<String> names, long maxRecycledBytes)
      throws IOException {
    List<String> renamedPaths = new ArrayList<>();
    try {
      for (String name : names) {
        String targetPath = recycledFiles.hasCapacity() ? createTemporaryPath(namespace) : null;
        if (removeFile(name, targetPath) && targetPath != null) {
          renamedPaths.add(targetPath);
        }
      }
      if (!renamedPaths.isEmpty()) {
        // Otherwise a power loss could leave a reused file under an object's name.
        syncNamespace(namespace);
      }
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
        trimCopy(name);
      }
    }
  }

  /** Deletes the recycled files that have waited since before the previous call. */
  void deleteIdleFiles() throws IOException {
    for (String path : recycledFiles.takeIdlePaths()) {
      disk.delete(path);
    }
  }

  boolean isDeleted(String name) {
    synchronized (tombstones) {
      return tombstones.contains(name);
    }
  }

  /** Deletes the copy of an object that continues to exist elsewhere. */
  void trimCopy(String name) throws IOException {
    removeFile(name, null);
  }

  /** Deletes an object's file, or renames it to {@code targetPath}. Returns whether it existed. */
  private boolean removeFile(String name, @Nullable String targetPath) throws IOException {
    String path = getPath(ObjectName.parseName(name));
    long fileBytes = disk.findFileSizeBytes(path);
    if (fileBytes >= 0) {
      if (targetPath == null) {
        disk.delete(path);
      } else {
        disk.rename(path, targetPath);
      }
      objectCount.decrementAndGet();
      usedBytes.addAndGet(-fileBytes);
    }
    openFiles.invalidateReader(name);
    damagedNames.remove(name);
    return fileBytes >= 0;
  }

  /** Returns the names in {@code namespace}. Files that are not objects are ignored. */
  List<String> listNames(String namespace) throws IOException {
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
    return names;
  }

  List<String> listAllNames() throws IOException {
    List<String> names = new ArrayList<>();
    for (String namespace : listNamespaces()) {
      names.addAll(listNames(namespace));
    }
    return names;
  }

  /**
   * Recomputes the usage counters, which concurrent changes can leave inexact until the next call.
   */
  void recountUsage() throws IOException {
    long countError = objectCount.get();
    long bytesError = usedBytes.get();
    for (String name : listAllNames()) {
      countError--;
      bytesError -= Math.max(0, disk.findFileSizeBytes(getPath(ObjectName.parseName(name))));
    }
    objectCount.addAndGet(-countError);
    usedBytes.addAndGet(-bytesError);
  }

  long getObjectCount() {
    return Math.max(0, objectCount.get());
  }

  long getUsedBytes() {
    return Math.max(0, usedBytes.get());
  }

  void closeFiles() {
    openFiles.invalidateAllReaders();
  }

  private void markDamaged(String name, IOException failure) {
    openFiles.invalidateReader(name);
    // A read that overlaps a deletion can find the file emptied or recycled.
    if (!isDeleted(name) && damagedNames.add(name)) {
      LOG.warn("The local copy of object {} is damaged: {}", name, failure.toString());
      damageListener.run();
    }
  }

  private List<String> listNamespaces() throws IOException {
    return disk.list(ROOT);
  }

  private String createTemporaryPath(String namespace) {
    return getDirectory(namespace) + "/" + TEMPORARY_PREFIX + temporaryFileNumber.incrementAndGet();
  }

  private static String getDirectory(String namespace) {
    return ROOT + "/" + namespace;
  }

  private static String getPath(ObjectName name) {
    return getDirectory(name.namespace()) + "/" + name.placementKey() + "." + name.suffix();
  }
}
