package io.foldlake.storage;

import io.foldlake.runtime.Disk;
import io.foldlake.runtime.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** A real disk with injectable faults. It tracks what a power loss would drop. */
final class FaultyDisk implements Disk {
  static final long CAPACITY_BYTES = 8L << 30;

  final AtomicInteger syncCount = new AtomicInteger();
  final AtomicInteger listCount = new AtomicInteger();
  volatile long freeBytes = CAPACITY_BYTES;
  volatile boolean tracksUnsyncedWrites = true;
  volatile boolean failsWrites;
  volatile boolean failsSyncs;
  volatile boolean failsDirectorySyncs;
  volatile boolean failsReads;
  volatile boolean failsUncachedReads;
  volatile boolean failsListings;
  volatile boolean failsSpaceQueries;

  /** Syncs block until this completes. */
  volatile CompletableFuture<Void> syncGate = CompletableFuture.completedFuture(null);

  /** Reads block until this completes. */
  volatile CompletableFuture<Void> readGate = CompletableFuture.completedFuture(null);

  /** Opening a file for reading blocks until this completes. */
  volatile CompletableFuture<Void> openGate = CompletableFuture.completedFuture(null);

  private final Disk disk;
  private final Path root;

  /** The synced size of each file that has unsynced content. */
  private final Map<String, Long> unsyncedFiles = new ConcurrentHashMap<>();

  private final Set<String> unsyncedEntries = ConcurrentHashMap.newKeySet();

  FaultyDisk(Path root) {
    this.root = root;
    disk = new LocalDisk(root);
  }

  /** Deletes the files whose directory entries are not synced, and truncates unsynced content. */
  void dropUnsyncedWrites() throws IOException {
    for (var entry : unsyncedFiles.entrySet()) {
      try (var file = FileChannel.open(root.resolve(entry.getKey()), StandardOpenOption.WRITE)) {
        file.truncate(entry.getValue());
      }
    }
    for (String path : unsyncedEntries) {
      disk.delete(path);
    }
  }

  @Override
  public OutputFile createFile(String path) throws IOException {
    injectFailure(failsWrites);
    return trackWrites(path, disk.createFile(path));
  }

  @Override
  public OutputFile overwriteFile(String path, long sizeBytes) throws IOException {
    injectFailure(failsWrites);
    return trackWrites(path, disk.overwriteFile(path, sizeBytes));
  }

  private OutputFile trackWrites(String path, OutputFile file) {
    unsyncedEntries.add(path);
    return new OutputFile() {
      private long writtenBytes;

      @Override
      public void write(ByteBuffer source) throws IOException {
        injectFailure(failsWrites);
        unsyncedFiles.putIfAbsent(path, writtenBytes);
        writtenBytes += source.remaining();
        file.write(source);
      }

      @Override
      public void sync() throws IOException {
        syncGate.join();
        injectFailure(failsSyncs);
        syncCount.incrementAndGet();
        file.sync();
        unsyncedFiles.remove(path);
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  @Override
  public InputFile openFile(String path) throws IOException {
    openGate.join();
    InputFile file = disk.openFile(path);
    return new InputFile() {
      @Override
      public int read(ByteBuffer target, long offset) throws IOException {
        readGate.join();
        injectFailure(failsReads);
        return file.read(target, offset);
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  @Override
  public InputFile openUncachedFile(String path) throws IOException {
    injectFailure(failsUncachedReads);
    return openFile(path);
  }

  @Override
  public void rename(String sourcePath, String targetPath) throws IOException {
    disk.rename(sourcePath, targetPath);
    unsyncedEntries.remove(sourcePath);
    unsyncedEntries.add(targetPath);
    Long syncedBytes = unsyncedFiles.remove(sourcePath);
    if (syncedBytes != null) {
      unsyncedFiles.put(targetPath, syncedBytes);
    }
  }

  @Override
  public void syncFile(String path) throws IOException {
    disk.syncFile(path);
    unsyncedFiles.remove(path);
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    injectFailure(failsSyncs || failsDirectorySyncs);
    syncCount.incrementAndGet();
    List<String> entries = tracksUnsyncedWrites ? disk.list(directory) : List.of();
    disk.syncDirectory(directory);
    entries.forEach(
        entry -> unsyncedEntries.remove(directory.isEmpty() ? entry : directory + "/" + entry));
  }

  @Override
  public void createDirectories(String directory) throws IOException {
    disk.createDirectories(directory);
  }

  @Override
  public boolean delete(String path) throws IOException {
    unsyncedFiles.remove(path);
    return disk.delete(path);
  }

  @Override
  public List<String> list(String directory) throws IOException {
    listCount.incrementAndGet();
    if (failsListings) {
      throw new IllegalStateException("injected listing failure");
    }
    return disk.list(directory);
  }

  @Override
  public long getFileSizeBytes(String path) throws IOException {
    return disk.getFileSizeBytes(path);
  }

  @Override
  public long getFreeBytes() throws IOException {
    injectFailure(failsSpaceQueries);
    return freeBytes;
  }

  @Override
  public long getCapacityBytes() {
    return CAPACITY_BYTES;
  }

  private static void injectFailure(boolean isEnabled) throws IOException {
    if (isEnabled) {
      throw new IOException("injected input/output error");
    }
  }
}
