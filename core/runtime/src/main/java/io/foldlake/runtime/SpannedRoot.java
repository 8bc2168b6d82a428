package io.foldlake.runtime;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One root of a {@link SpannedDisk}. It creates directories on demand, and syncs only those with
 * unsynced changes. Thread-safe.
 */
final class SpannedRoot {
  final Disk disk;
  private final Map<String, DirectoryState> states = new ConcurrentHashMap<>();

  interface EntryChange<T> {
    T applyChange() throws IOException;
  }

  private static final class DirectoryState {
    /** Whether this process has created the directory durably. */
    volatile boolean isCreated;

    private int activeChangeCount;

    /** Starts above {@code syncedChangeCount}: the previous process can have omitted a sync. */
    private long changeCount = 1;

    private long syncedChangeCount;

    synchronized void beginChange() {
      activeChangeCount++;
    }

    synchronized void endChange() {
      activeChangeCount--;
      changeCount++;
    }

    /** Returns the change count that a sync would cover, or 0 if none is needed. */
    synchronized long beginSync() {
      return activeChangeCount == 0 && syncedChangeCount == changeCount ? 0 : changeCount;
    }

    synchronized void endSync(long coveredChangeCount) {
      syncedChangeCount = Math.max(syncedChangeCount, coveredChangeCount);
    }
  }

  SpannedRoot(Disk disk) {
    this.disk = disk;
  }

  static String getParent(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }

  @Nullable Long findSizeBytes(String path) throws IOException {
    long sizeBytes = disk.findFileSizeBytes(path);
    return sizeBytes < 0 ? null : sizeBytes;
  }

  void createDirectory(String directory) throws IOException {
    DirectoryState state = getState(directory);
    if (!state.isCreated) {
      if (!directory.isEmpty()) {
        createDirectory(getParent(directory));
      }
      disk.createDirectories(directory);
      state.isCreated = true;
    }
  }

  /** Makes the next {@link #createDirectory} of {@code directory} access the disk. */
  void invalidateDirectory(String directory) {
    DirectoryState state = states.get(directory);
    if (state != null) {
      state.isCreated = false;
    }
  }

  /** Applies {@code change}, which adds {@code path}, after creating its directory. */
  <T> T createEntry(String path, EntryChange<T> change) throws IOException {
    createDirectory(getParent(path));
    return changeEntry(path, change);
  }

  void renameEntry(String sourcePath, String targetPath) throws IOException {
    EntryChange<Boolean> rename =
        () -> {
          disk.rename(sourcePath, targetPath);
          return true;
        };
    createEntry(targetPath, () -> changeEntry(sourcePath, rename));
  }

  boolean deleteEntry(String path) throws IOException {
    invalidateDirectory(path);
    return changeEntry(path, () -> disk.delete(path));
  }

  /** A change counts from its start, since another task can see it before it returns. */
  private <T> T changeEntry(String path, EntryChange<T> change) throws IOException {
    DirectoryState state = getState(getParent(path));
    state.beginChange();
    try {
      return change.applyChange();
    } finally {
      state.endChange();
    }
  }

  void syncDirectory(String directory) throws IOException {
    DirectoryState state = getState(directory);
    long coveredChangeCount = state.beginSync();
    if (coveredChangeCount == 0) {
      return;
    }
    boolean mustExist = state.isCreated;
    try {
      disk.syncDirectory(directory);
    } catch (NoSuchFileException e) {
      if (mustExist) {
        throw e;
      }
    }
    state.endSync(coveredChangeCount);
  }

  private DirectoryState getState(String directory) {
    return states.computeIfAbsent(directory, _ -> new DirectoryState());
  }
}
