package io.foldlake.storage;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Disk;
import io.foldlake.runtime.Scheduler;
import io.foldlake.storage.StorageProtocol.CopyState;
import io.foldlake.storage.segment.BodyState;
import io.foldlake.storage.segment.PackedStore;
import io.foldlake.store.ObjectName;
import io.foldlake.store.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copies on one node's disk: small ones packed into segments, and large ones in a file each.
 * Small files of an earlier format are valid copies until they are packed. Thread-safe.
 */
final class LocalObjects {
  private static final Logger LOG = LoggerFactory.getLogger(LocalObjects.class);

  /** Above this, a recycled file costs no more than an append. See journal/segments.md. */
  static final int MAX_PACKED_BYTES = 512 << 10;

  static final int SEGMENT_BYTES = 16 << 20;
  private static final int MIGRATION_BATCH_BYTES = 1 << 20;
  private static final int MAX_TOMBSTONE_COUNT = 1 << 16;
  private static final long NO_RECYCLING = -1;

  /**
   * Events that need repair. The constructor can already report damage.
   *
   * @param onUnreportedCopy gets the name of a copy that exists without a successful publication
   */
  record Listeners(Runnable onDamage, Runnable onRebuild, Consumer<String> onUnreportedCopy) {}

  private final Disk disk;
  private final Listeners listeners;
  private final TransferBuffers buffers = new TransferBuffers();
  private final OpenFileCache openFiles;
  private final NavigableMap<String, Boolean> isCorruptByDamagedName =
      new ConcurrentSkipListMap<>();

  /** The most recently deleted names, oldest first. Guarded by itself. */
  private final LinkedHashSet<String> tombstones = new LinkedHashSet<>();

  private final ObjectFiles files;
  private final PackedStore packedStore;
  private final ObjectListings listings;

  /** False if the latest count found no small file. Only an earlier format creates them. */
  private volatile boolean canHaveSmallFiles = true;

  /** Recovers the copies on {@code disk}. */
  LocalObjects(Scheduler scheduler, Disk disk, Listeners listeners) {
    this.disk = disk;
    openFiles = new OpenFileCache(disk);
    this.listeners = listeners;
    files = new ObjectFiles(disk, buffers, scheduler.generateRandomLong());
    try {
      packedStore = new PackedStore(scheduler, disk, new PackedObjects(), SEGMENT_BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open storage/segments: " + e, e);
    }
    listings = new ObjectListings(disk, packedStore);
  }

  ObjectWriter createWriter(String name, int sizeBytes) throws IOException {
    var _ = ObjectName.parseName(name);
    int payloadBytes = new ObjectFormat(name).getHeaderBytes() + sizeBytes;
    return ObjectFormat.computeFileBytes(payloadBytes) <= MAX_PACKED_BYTES
        ? new PackedObjectWriter(name, sizeBytes)
        : files.createWriter(name, sizeBytes);
  }

  /** Stores a complete object durably, replacing any earlier copy. */
  void publishObject(ObjectWriter writer) throws IOException {
    publishObjects(List.of(writer));
  }

  /**
   * As {@link #publishObject}. The packed objects share a write. After a failure, each may exist.
   */
  void publishObjects(List<ObjectWriter> writers) throws IOException {
    Map<String, List<ByteBuffer>> bodies = new LinkedHashMap<>();
    for (ObjectWriter writer : writers) {
      switch (writer) {
        case PackedObjectWriter packed -> bodies.put(packed.getName(), packed.getBody());
        case ObjectFileWriter file -> publishFile(file);
      }
    }
    if (!bodies.isEmpty()) {
      packBodies(bodies);
      admitCopies(bodies.keySet());
    }
  }

  private void publishFile(ObjectFileWriter writer) throws IOException {
    String name = writer.getName();
    files.renameFile(writer);
    admitCopies(List.of(name));
    try {
      files.syncNamespace(ObjectName.parseName(name).namespace());
    } catch (IOException e) {
      listeners.onUnreportedCopy.accept(name);
      throw e;
    }
  }

  /**
   * Forgets the state of the replaced copies. Removes the copies of deleted names, and then throws.
   */
  private void admitCopies(Collection<String> names) throws IOException {
    List<String> deletedNames = new ArrayList<>();
    for (String name : names) {
      forgetCopyState(name);
      // A deletion adds its tombstone first, so either it or this check removes the copy.
      if (isDeleted(name)) {
        deletedNames.add(name);
      }
    }
    if (!deletedNames.isEmpty()) {
      trimCopies(deletedNames);
      throw new FoldlakeException(
          ErrorCode.INVALID_ARGUMENT,
          "Object " + deletedNames.getFirst() + " was deleted, and its name cannot be reused");
    }
  }

  /** Stores whole object files, by name, in segments. */
  void packBodies(Map<String, List<ByteBuffer>> bodies) throws IOException {
    packedStore.putBodies(bodies);
    if (!canHaveSmallFiles) {
      return;
    }
    try {
      files.removeFiles(bodies.keySet(), NO_RECYCLING);
    } catch (IOException e) {
      LOG.debug("Cannot delete the files of packed objects; the packed copies hide them", e);
    }
  }

  /** Makes the visible copies of a namespace durable. Packed ones are not visible before that. */
  void syncNamespace(String namespace) throws IOException {
    try {
      files.syncNamespace(namespace);
    } catch (NoSuchFileException _) {
      // All its copies are packed.
    }
  }

  /** Reads as {@link #readRange} does if that needs no disk access, and else returns null. */
  @Nullable ObjectRange readCachedRange(String name, long offset, int maxLength) {
    return readRangeIfOpen(name, offset, maxLength, false);
  }

  private @Nullable ObjectRange readRangeIfOpen(
      String name, long offset, int maxLength, boolean canWait) {
    try (ObjectFileReader reader = openFiles.acquireReader(name)) {
      if (reader == null) {
        return null;
      }
      return canWait
          ? reader.readRange(offset, maxLength)
          : reader.readCachedRange(offset, maxLength);
    } catch (IOException e) {
      markDamaged(name, e);
      return null;
    }
  }

  /**
   * Reads at most {@code maxLength} bytes. Throws DATA_UNAVAILABLE for a missing or damaged copy.
   */
  ObjectRange readRange(String name, long offset, int maxLength) {
    ObjectRange range = readRangeIfOpen(name, offset, maxLength, true);
    if (range != null) {
      return range;
    }
    try (ObjectFileReader reader = openFiles.openReader(name, this::openCopy)) {
      return reader.readRange(offset, maxLength);
    } catch (MissingCopyException e) {
      throw new FoldlakeException(ErrorCode.DATA_UNAVAILABLE, "no copy");
    } catch (IOException e) {
      markDamaged(name, e);
      throw new FoldlakeException(ErrorCode.DATA_UNAVAILABLE, "damaged copy: " + e.getMessage(), e);
    }
  }

  /** Runs {@link #checkCopy}, and returns whether the copy exists and is intact. */
  boolean verifyCopy(String name, RateLimiter rateLimiter) {
    return checkCopy(name, rateLimiter) == CopyState.PRESENT;
  }

  /** Reads a whole copy past the page cache, and updates its damage mark. */
  CopyState checkCopy(String name, RateLimiter rateLimiter) {
    try (ObjectFileReader reader = openCopy(name, disk::openUncachedFile)) {
      reader.verifyContent(rateLimiter);
      isCorruptByDamagedName.remove(name);
      return CopyState.PRESENT;
    } catch (MissingCopyException e) {
      isCorruptByDamagedName.remove(name);
      return CopyState.MISSING;
    } catch (IOException e) {
      markDamaged(name, e);
      return e instanceof ObjectFormat.CorruptFileException
          ? CopyState.MISSING
          : CopyState.UNREADABLE;
    }
  }

  private ObjectFileReader openCopy(String name) throws IOException {
    // Read-ahead, up to 8 MiB on some systems, would load the columns that a scan skips.
    return openCopy(name, disk::openRandomAccessFile);
  }

  private ObjectFileReader openCopy(String name, PackedStore.FileOpener opener) throws IOException {
    String path = ObjectFiles.getPath(name);
    Disk.InputFile file = packedStore.openBody(name, opener);
    if (file == null) {
      try {
        file = opener.openFile(path);
      } catch (NoSuchFileException _) {
        // It can have been packed since the first attempt.
        file = packedStore.openBody(name, opener);
      }
    }
    if (file == null) {
      throw new MissingCopyException();
    }
    return new ObjectFileReader(file, buffers, name);
  }

  boolean hasCopy(String name) throws IOException {
    return packedStore.findLocation(name) != null
        || files.findFileBytes(name) >= 0
        || packedStore.findLocation(name) != null;
  }

  /** Returns a live view of the names whose copies failed a read. */
  NavigableSet<String> getDamagedNames() {
    return Collections.unmodifiableNavigableSet(isCorruptByDamagedName.navigableKeySet());
  }

  /** Returns whether the last read of a copy gave wrong bytes. An I/O error can end. */
  boolean isCorrupt(String name) {
    return isCorruptByDamagedName.getOrDefault(name, false);
  }

  /**
   * Deletes the copies of deleted objects and remembers the names, so that repair does not restore
   * them.
   *
   * @param maxRecycledBytes the disk space that the files which wait for reuse may keep
   */
  void deleteObjects(List<String> names, long maxRecycledBytes) throws IOException {
    names.forEach(ObjectName::parseName);
    for (String name : names) {
      synchronized (tombstones) {
        if (tombstones.add(name) && tombstones.size() > MAX_TOMBSTONE_COUNT) {
          tombstones.removeFirst();
        }
      }
    }
    removeCopies(names, maxRecycledBytes);
  }

  boolean isDeleted(String name) {
    synchronized (tombstones) {
      return tombstones.contains(name);
    }
  }

  /** Deletes the copies of objects that continue to exist elsewhere. */
  void trimCopies(Collection<String> names) throws IOException {
    removeCopies(names, NO_RECYCLING);
  }

  private void removeCopies(Collection<String> names, long maxRecycledBytes) throws IOException {
    if (names.isEmpty()) {
      return;
    }
    try {
      files.removeFiles(names, maxRecycledBytes);
      packedStore.deleteBodies(names);
    } finally {
      names.forEach(this::forgetCopyState);
    }
  }

  ObjectListings getListings() {
    return listings;
  }

  /** Frees the space of deleted objects, and saves or rebuilds the index. Called periodically. */
  void runMaintenance(long maxDeadBytes, RateLimiter rateLimiter) throws IOException {
    listings.releaseOldListings();
    try {
      files.deleteIdleFiles();
    } finally {
      packedStore.runMaintenance(maxDeadBytes, rateLimiter::acquireBytes);
    }
  }

  /** Recounts the files, and moves the small ones into segments. */
  void packSmallFiles(RateLimiter rateLimiter) throws IOException {
    Map<String, List<ByteBuffer>> bodies = new LinkedHashMap<>();
    int batchBytes = 0;
    List<String> smallNames = files.recountFiles(MAX_PACKED_BYTES);
    canHaveSmallFiles = !smallNames.isEmpty();
    for (String name : smallNames) {
      ByteBuffer body = readSmallFile(name);
      if (body != null) {
        bodies.put(name, List.of(body));
        batchBytes += Math.max(ObjectFormat.BLOCK_BYTES, body.remaining());
      }
      if (batchBytes >= MIGRATION_BATCH_BYTES) {
        rateLimiter.acquireBytes(batchBytes);
        migrateBodies(bodies);
        bodies.clear();
        batchBytes = 0;
      }
    }
    migrateBodies(bodies);
  }

  /** Returns null if the file is gone or damaged. The scrubber reports the latter. */
  private @Nullable ByteBuffer readSmallFile(String name) {
    try (Disk.InputFile file = disk.openFile(ObjectFiles.getPath(name))) {
      var body = ByteBuffer.allocate(Math.clamp(files.findFileBytes(name), 0, MAX_PACKED_BYTES));
      file.read(body, 0);
      return ObjectFormat.isIntactFile(name, body.flip()) ? body : null;
    } catch (IOException e) {
      LOG.debug("Cannot read the file of object {}", name, e);
      return null;
    }
  }

  private void migrateBodies(Map<String, List<ByteBuffer>> bodies) throws IOException {
    packBodies(bodies);
    bodies.keySet().forEach(this::forgetCopyState);
    // A file can have been deleted or trimmed after it was read.
    trimCopies(bodies.keySet().stream().filter(this::isDeleted).toList());
    bodies.keySet().forEach(listeners.onUnreportedCopy);
  }

  /** Unlike {@link #getObjectCount}, this lists the files, which are not counted at the start. */
  boolean isEmpty() throws IOException {
    for (var page = listings.readPage(listings.startListing());
        page != null;
        page = listings.readPage(page.nextPosition())) {
      if (!page.names().isEmpty()) {
        return false;
      }
    }
    return true;
  }

  long getObjectCount() {
    return files.getFileCount() + packedStore.getUsage().liveCount();
  }

  long getUsedBytes() {
    return files.getUsedBytes() + packedStore.getUsage().liveBytes();
  }

  /** Returns the space in segments that deleted objects still take. */
  long getDeadBytes() {
    return packedStore.getUsage().deadBytes();
  }

  void closeFiles() {
    packedStore.close();
    openFiles.invalidateAllReaders();
  }

  private void forgetCopyState(String name) {
    openFiles.invalidateReader(name);
    isCorruptByDamagedName.remove(name);
  }

  private void markDamaged(String name, IOException cause) {
    openFiles.invalidateReader(name);
    // A read that overlaps a deletion can find the file emptied or recycled.
    if (!isDeleted(name)
        && isCorruptByDamagedName.put(name, cause instanceof ObjectFormat.CorruptFileException)
            == null) {
      LOG.warn("The local copy of object {} is damaged: {}", name, cause.toString());
      listeners.onDamage.run();
    }
  }

  /** Unlike a {@link NoSuchFileException}, it cannot come from a file of the index. */
  private static final class MissingCopyException extends IOException {
    private static final long serialVersionUID = 1;
  }

  private final class PackedObjects implements PackedStore.Owner {
    @Override
    public BodyState classifyBody(String name, ByteBuffer body) {
      return BodyClassifier.classifyBody(name, body);
    }

    @Override
    public boolean isLongLived(String name) {
      return name.endsWith(ObjectStore.LONG_LIVED_EXTENSION);
    }

    @Override
    public void handleDamagedBody(String name) {
      markDamaged(
          name,
          new ObjectFormat.CorruptFileException("its record is truncated or has a wrong checksum"));
    }

    @Override
    public void handleMovedBody(String name) {
      openFiles.invalidateReader(name);
    }

    @Override
    public void handleRebuild() {
      openFiles.invalidateAllReaders();
      listeners.onRebuild.run();
    }
  }
}
