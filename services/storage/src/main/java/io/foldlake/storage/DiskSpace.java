package io.foldlake.storage;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The free-space thresholds of one disk. */
final class DiskSpace {
  private static final long MAX_RESERVE_BYTES = 4L << 30;

  private final Disk disk;
  private final long capacityBytes;

  /** Below this, commits and the filling of replicas stop, while other puts continue. */
  private final long reserveBytes;

  /** Below this, all puts stop. It leaves space for the node's other files. */
  private final long floorBytes;

  DiskSpace(Disk disk) {
    this.disk = disk;
    try {
      capacityBytes = disk.getCapacityBytes();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the capacity of the storage disk", e);
    }
    reserveBytes = Math.min(capacityBytes / 8, MAX_RESERVE_BYTES);
    floorBytes = reserveBytes / 16;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  long getReserveBytes() {
    return reserveBytes;
  }

  /** Returns the free bytes; a disk that cannot report them has none. */
  long readFreeBytes() {
    try {
      return disk.getFreeBytes();
    } catch (IOException e) {
      return 0;
    }
  }

  boolean isBelowReserve() {
    return readFreeBytes() < reserveBytes;
  }

  /** Returns the space that the files of deleted objects may keep; none near the reserve. */
  long getMaxRecycledBytes() {
    return readFreeBytes() < 2 * reserveBytes ? 0 : reserveBytes / 8;
  }

  /** Throws BACKPRESSURE if an object of {@code sizeBytes} does not fit. */
  void checkSpace(int sizeBytes) {
    long freeBytes = readFreeBytes();
    if (freeBytes - sizeBytes < floorBytes) {
      throw new FoldlakeException(
          ErrorCode.BACKPRESSURE,
          "the disk is full: freeBytes=%d, sizeBytes=%d, floorBytes=%d"
              .formatted(freeBytes, sizeBytes, floorBytes));
    }
  }
}
