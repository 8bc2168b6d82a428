package io.foldlake.runtime;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One directory tree over several roots. A file is created in the volume with the highest {@link
 * #computeFreeRatio free ratio}, and a rename keeps it in its root. There is no index: a lookup
 * asks the roots in order. See journal/data-directories.md.
 *
 * <p>An interrupted rename can leave a path in two roots. The first root's file is then the visible
 * one, and the next deletion or rename of the path removes both. Since {@link #createFile} can
 * replace an existing file by one in another root, its result always needs {@link #syncDirectory}.
 */
public final class SpannedDisk implements Disk {
  private static final long MAX_RESERVE_BYTES = 4L << 30;

  /** An existing file is overwritten in its volume down to this share of the highest free ratio. */
  private static final double MIN_REUSE_SHARE = 0.9;

  private static final int LOCK_COUNT = 256;

  private final List<SpannedRoot> roots;

  /** The roots of each file system, under the first of them. */
  private final Map<Disk, List<SpannedRoot>> rootsByVolume = new LinkedHashMap<>();

  private final List<Disk> volumes;

  /** By path hash. Without them, two renames to one path could delete each other's file. */
  private final List<ReentrantLock> renameLocks =
      Stream.generate(ReentrantLock::new).limit(LOCK_COUNT).toList();

  /** Increases after a path has appeared in one root, and before it is deleted from another. */
  private final AtomicLong moveCount = new AtomicLong();

  private interface RootQuery<T> {
    @Nullable T queryRoot(SpannedRoot root) throws IOException;
  }

  private SpannedDisk(List<Disk> disks) {
    roots = disks.stream().map(SpannedRoot::new).toList();
    Map<Object, Disk> volumesById = new LinkedHashMap<>();
    for (SpannedRoot root : roots) {
      Disk volume = volumesById.computeIfAbsent(root.disk.getFileSystemId(), _ -> root.disk);
      rootsByVolume.computeIfAbsent(volume, _ -> new ArrayList<>()).add(root);
    }
    volumes = List.copyOf(rootsByVolume.keySet());
  }

  /** Returns a disk over {@code roots}, which are of one class. A single root is returned as is. */
  public static Disk spanRoots(List<Disk> roots) {
    return roots.size() == 1 ? roots.getFirst() : new SpannedDisk(roots);
  }

  /** Returns the free space that a volume of {@code capacityBytes} should keep. */
  public static long computeReserveBytes(long capacityBytes) {
    return Math.min(capacityBytes / 8, MAX_RESERVE_BYTES);
  }

  /**
   * Returns the free space after a write of {@code sizeBytes}, in reserves. Filling by this ratio
   * brings all volumes to any multiple of their reserves together.
   */
  private static double computeFreeRatio(Disk volume, long sizeBytes) {
    try {
      return (double) (volume.getFreeBytes() - sizeBytes)
          / Math.max(1, computeReserveBytes(volume.getCapacityBytes()));
    } catch (IOException e) {
      return Double.NEGATIVE_INFINITY;
    }
  }

  @Override
  public List<Disk> listVolumes() {
    return volumes;
  }

  @Override
  public Disk selectVolume(long sizeBytes) {
    Disk selected = volumes.getFirst();
    double highestRatio = Double.NEGATIVE_INFINITY;
    for (Disk volume : volumes) {
      double ratio = computeFreeRatio(volume, sizeBytes);
      if (ratio > highestRatio) {
        selected = volume;
        highestRatio = ratio;
      }
    }
    return selected;
  }

  private SpannedRoot selectRoot(String path, long sizeBytes) {
    List<SpannedRoot> candidates = rootsByVolume.getOrDefault(selectVolume(sizeBytes), roots);
    return candidates.get(Math.floorMod(path.hashCode(), candidates.size()));
  }

  /** The other roots get the directory with their first file, so a full one does not prevent it. */
  @Override
  public void createDirectories(String directory) throws IOException {
    roots.forEach(root -> root.invalidateDirectory(directory));
    selectRoot(directory, 0).createDirectory(directory);
  }

  @Override
  public OutputFile createFile(String path) throws IOException {
    SpannedRoot root = allocateRoot(path, 0);
    return root.createEntry(path, () -> root.disk.createFile(path));
  }

  @Override
  public OutputFile overwriteFile(String path, long sizeBytes) throws IOException {
    SpannedRoot root = allocateRoot(path, sizeBytes);
    return root.createEntry(path, () -> root.disk.overwriteFile(path, sizeBytes));
  }

  /** Returns the root in which to write {@code path}, and deletes the path from the others. */
  private SpannedRoot allocateRoot(String path, long sizeBytes) throws IOException {
    SpannedRoot selected = selectRoot(path, sizeBytes);
    List<SpannedRoot> holders = listHolders(path);
    if (!holders.isEmpty()
        && !holders.contains(selected)
        && computeFreeRatio(holders.getFirst().disk, sizeBytes)
            >= MIN_REUSE_SHARE * computeFreeRatio(selected.disk, sizeBytes)) {
      selected = holders.getFirst();
    }
    holders.remove(selected);
    deleteEntries(holders, path);
    return selected;
  }

  @Override
  public InputFile openFile(String path) throws IOException {
    return requireFile(path, findFirst(root -> root.disk.openFile(path)));
  }

  @Override
  public InputFile openRandomAccessFile(String path) throws IOException {
    return requireFile(path, findFirst(root -> root.disk.openRandomAccessFile(path)));
  }

  @Override
  public InputFile openUncachedFile(String path) throws IOException {
    return requireFile(path, findFirst(root -> root.disk.openUncachedFile(path)));
  }

  @Override
  public void readUncached(List<RangeRead> reads) {
    roots.getFirst().disk.readUncached(reads);
  }

  @Override
  public long getCacheableBytes() {
    return roots.getFirst().disk.getCacheableBytes();
  }

  @Override
  public void rename(String sourcePath, String targetPath) throws IOException {
    List<ReentrantLock> locks =
        Stream.of(sourcePath, targetPath)
            .map(path -> Math.floorMod(path.hashCode(), LOCK_COUNT))
            .sorted()
            .map(renameLocks::get)
            .toList();
    locks.forEach(ReentrantLock::lock);
    try {
      renameLockedFile(sourcePath, targetPath);
    } finally {
      locks.forEach(ReentrantLock::unlock);
    }
  }

  private void renameLockedFile(String sourcePath, String targetPath) throws IOException {
    List<SpannedRoot> sourceHolders = listHolders(sourcePath);
    if (sourceHolders.isEmpty()) {
      throw new NoSuchFileException(sourcePath);
    }
    SpannedRoot root = sourceHolders.removeFirst();
    deleteEntries(sourceHolders, sourcePath);
    List<SpannedRoot> replacedHolders = listHolders(targetPath);
    replacedHolders.remove(root);
    root.renameEntry(sourcePath, targetPath);
    if (!replacedHolders.isEmpty()) {
      // Otherwise a power loss could undo the rename and keep the deletion.
      root.syncDirectory(SpannedRoot.getParent(targetPath));
      moveCount.incrementAndGet();
      deleteEntries(replacedHolders, targetPath);
    }
  }

  @Override
  public void syncFile(String path) throws IOException {
    requireFile(path, findFirst(root -> root.findSizeBytes(path) == null ? null : root))
        .disk
        .syncFile(path);
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    for (SpannedRoot root : roots) {
      root.syncDirectory(directory);
    }
  }

  @Override
  public boolean delete(String path) throws IOException {
    return deleteEntries(roots, path);
  }

  /** Deletes the visible file last, so that a failure does not expose another. */
  private static boolean deleteEntries(List<SpannedRoot> holders, String path) throws IOException {
    boolean existed = false;
    for (SpannedRoot root : holders.reversed()) {
      existed |= root.deleteEntry(path);
    }
    return existed;
  }

  @Override
  public List<String> list(String directory) throws IOException {
    SortedSet<String> names = new TreeSet<>();
    long startMoveCount;
    do {
      startMoveCount = moveCount.get();
      for (SpannedRoot root : roots) {
        names.addAll(root.disk.list(directory));
      }
    } while (moveCount.get() != startMoveCount);
    return List.copyOf(names);
  }

  @Override
  public long getFileSizeBytes(String path) throws IOException {
    return requireFile(path, findFirst(root -> root.findSizeBytes(path)));
  }

  @Override
  public long findFileSizeBytes(String path) throws IOException {
    Long sizeBytes = findFirst(root -> root.findSizeBytes(path));
    return sizeBytes == null ? -1 : sizeBytes;
  }

  @Override
  public long getFreeBytes() throws IOException {
    long freeBytes = 0;
    for (Disk volume : volumes) {
      freeBytes += volume.getFreeBytes();
    }
    return freeBytes;
  }

  @Override
  public long getCapacityBytes() throws IOException {
    long capacityBytes = 0;
    for (Disk volume : volumes) {
      capacityBytes += volume.getCapacityBytes();
    }
    return capacityBytes;
  }

  private List<SpannedRoot> listHolders(String path) throws IOException {
    List<SpannedRoot> holders = new ArrayList<>();
    for (SpannedRoot root : roots) {
      if (root.findSizeBytes(path) != null) {
        holders.add(root);
      }
    }
    return holders;
  }

  /**
   * Returns the result of the first root that has the file, or null. Throws a root's failure only
   * if no other root has the file.
   */
  private <T> @Nullable T findFirst(RootQuery<T> query) throws IOException {
    IOException failure = null;
    long startMoveCount;
    do {
      startMoveCount = moveCount.get();
      for (SpannedRoot root : roots) {
        try {
          T result = query.queryRoot(root);
          if (result != null) {
            return result;
          }
        } catch (NoSuchFileException _) {
          // A later root can have it.
        } catch (IOException e) {
          failure = e;
        }
      }
    } while (moveCount.get() != startMoveCount);
    if (failure != null) {
      throw failure;
    }
    return null;
  }

  private static <T> T requireFile(String path, @Nullable T result) throws NoSuchFileException {
    if (result == null) {
      throw new NoSuchFileException(path);
    }
    return result;
  }
}
