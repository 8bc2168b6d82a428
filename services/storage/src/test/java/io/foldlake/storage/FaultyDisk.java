package io.foldlake.storage;

import io.foldlake.runtime.Disk;
import io.foldlake.runtime.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** A real disk with injectable faults. It tracks what a power loss would drop. */
final class FaultyDisk implements Disk {
  static final long CAPACITY_BYTES = 8L << 30;

  volatile long freeBytes = CAPACITY_BYTES;
  volatile boolean tracksUnsyncedWrites = true;
  volatile boolean failsWrites;
  volatile boolean failsSyncs;
  volatile boolean failsDirectorySyncs;
  volatile boolean failsReads;

  /** Syncs block until this completes. */
  volatile CompletableFuture<Void> syncGate = CompletableFuture.completedFuture(null);

  /** Reads block until this completes. */
  volatile CompletableFuture<Void> readGate = CompletableFuture.completedFuture(null);

  /** Opening a file for reading blocks until this completes. */
  volatile CompletableFuture<Void> openGate = CompletableFuture.completedFuture(null);

  private final Disk disk;
  private final Set<String> unsyncedFiles = ConcurrentHashMap.newKeySet();
  private final Set<String> unsyncedEntries = ConcurrentHashMap.newKeySet();

  FaultyDisk(Path root) {
    disk = new LocalDisk(root);
  }

  /**
   * Deletes the files whose directory entries are not synced, and empties those whose content is
   * not.
   */
  void dropUnsyncedWrites() throws IOException {
    for (String path : unsyncedFiles) {
      disk.createFile(path).close();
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
      @Override
      public void write(ByteBuffer source) throws IOException {
        injectFailure(failsWrites);
        unsyncedFiles.add(path);
        file.write(source);
      }

      @Override
      public void sync() throws IOException {
        syncGate.join();
        injectFailure(failsSyncs);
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
  public void rename(String sourcePath, String targetPath) throws IOException {
    disk.rename(sourcePath, targetPath);
    unsyncedEntries.remove(sourcePath);
    unsyncedEntries.add(targetPath);
    if (unsyncedFiles.remove(sourcePath)) {
      unsyncedFiles.add(targetPath);
    }
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    injectFailure(failsSyncs || failsDirectorySyncs);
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
    return disk.list(directory);
  }

  @Override
  public long getFileSizeBytes(String path) throws IOException {
    return disk.getFileSizeBytes(path);
  }

  @Override
  public long getFreeBytes() {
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
