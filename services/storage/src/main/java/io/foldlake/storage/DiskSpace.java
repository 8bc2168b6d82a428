package io.foldlake.storage;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Disk;
import io.foldlake.runtime.SpannedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The free-space thresholds of a disk. Each volume has its own, and the disk is below a threshold
 * once all its volumes are.
 */
final class DiskSpace {
  private final List<Volume> volumes = new ArrayList<>();

  /** Sums over the volumes. {@code freeBytes < reserveBytes} exactly if all are below theirs. */
  record Totals(long capacityBytes, long reserveBytes, long freeBytes) {}

  /**
   * @param reserveBytes below this, commits and the filling of replicas stop, while other puts
   *     continue
   */
  private record Volume(Disk disk, long capacityBytes, long reserveBytes) {
    /** Below this, all puts stop. It leaves space for the node's other files. */
    long getFloorBytes() {
      return reserveBytes / 16;
    }

    /** Returns the free bytes; a volume that cannot report them has none. */
    long readFreeBytes() {
      try {
        return disk.getFreeBytes();
      } catch (IOException e) {
        return 0;
      }
    }
  }

  DiskSpace(Disk disk) {
    try {
      for (Disk volume : disk.listVolumes()) {
        long capacityBytes = volume.getCapacityBytes();
        volumes.add(
            new Volume(volume, capacityBytes, SpannedDisk.computeReserveBytes(capacityBytes)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the capacity of the storage disk", e);
    }
  }

  Totals readTotals() {
    long capacityBytes = 0;
    long reserveBytes = 0;
    long freeBytes = 0;
    long freeReserveBytes = 0;
    boolean hasSpace = false;
    for (Volume volume : volumes) {
      long volumeFreeBytes = volume.readFreeBytes();
      capacityBytes += volume.capacityBytes;
      reserveBytes += volume.reserveBytes;
      freeBytes += volumeFreeBytes;
      freeReserveBytes += Math.min(volumeFreeBytes, volume.reserveBytes);
      hasSpace |= volumeFreeBytes >= volume.reserveBytes;
    }
    // The deficit of a full volume takes no space from the others.
    return new Totals(capacityBytes, hasSpace ? freeReserveBytes : reserveBytes, freeBytes);
  }

  long getMinFloorBytes() {
    return volumes.stream().mapToLong(Volume::getFloorBytes).min().orElseThrow();
  }

  boolean isBelowReserve() {
    Totals totals = readTotals();
    return totals.freeBytes < totals.reserveBytes;
  }

  /** Returns the space that deleted objects may keep in segments; none at the reserve. */
  long getMaxDeadBytes() {
    Totals totals = readTotals();
    return Math.max(0, totals.freeBytes - totals.reserveBytes) / 4;
  }

  /** Returns the space that the files of deleted objects may keep; none near any reserve. */
  long getMaxRecycledBytes() {
    long maxBytes = 0;
    for (Volume volume : volumes) {
      if (volume.readFreeBytes() < 2 * volume.reserveBytes) {
        return 0;
      }
      maxBytes += volume.reserveBytes / 8;
    }
    return maxBytes;
  }

  /** Returns the volumes that are above their floor, or all volumes if none is. */
  List<Disk> listWritableVolumes() {
    List<Volume> writable =
        volumes.stream()
            .filter(volume -> volume.readFreeBytes() >= volume.getFloorBytes())
            .toList();
    return (writable.isEmpty() ? volumes : writable).stream().map(Volume::disk).toList();
  }

  /** Throws if a volume cannot report its free space. */
  List<Disk> listVolumesAboveFloor() throws IOException {
    List<Disk> disks = new ArrayList<>();
    for (Volume volume : volumes) {
      if (volume.disk.getFreeBytes() >= volume.getFloorBytes()) {
        disks.add(volume.disk);
      }
    }
    return disks;
  }

  /** Throws BACKPRESSURE if an object of {@code sizeBytes} fits in no volume. */
  void checkSpace(int sizeBytes) {
    long freeBytes = 0;
    long floorBytes = 0;
    for (Volume volume : volumes) {
      long volumeFreeBytes = volume.readFreeBytes();
      if (volumeFreeBytes - sizeBytes >= volume.getFloorBytes()) {
        return;
      }
      freeBytes += volumeFreeBytes;
      floorBytes += volume.getFloorBytes();
    }
    throw new FoldlakeException(
        ErrorCode.BACKPRESSURE,
        "the disk is full: freeBytes=%d, sizeBytes=%d, floorBytes=%d, volumeCount=%d"
            .formatted(freeBytes, sizeBytes, floorBytes, volumes.size()));
  }
}
