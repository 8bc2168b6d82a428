package io.foldlake.format.parquet;

import io.foldlake.runtime.Disk;
import java.util.ArrayList;
import java.util.List;

/**
 * The row file blocks that a search is about to need, from any number of files. Read together, a
 * block costs an eighth of the CPU time of a single read. Not thread-safe.
 */
public final class RowPrefetch {
  private record Request(RowFile file, int block) {}

  private final List<Request> requests = new ArrayList<>();

  /** Adds those of {@code blockIndexes} that are not in memory. */
  void addBlocks(RowFile file, int[] blockIndexes) {
    int previous = -1;
    for (int block : blockIndexes) {
      if (block != previous && !file.isHeld(block)) {
        requests.add(new Request(file, block));
      }
      previous = block;
    }
  }

  /**
   * Reads the blocks, or lets the operating system start to. A block that fails is read again
   * later.
   */
  public void loadBlocks() {
    if (requests.size() < 2) {
      return;
    }
    HeldBlocks held = requests.getFirst().file.heldBlocks;
    List<Disk.RangeRead> reads = new ArrayList<>();
    long spareBytes = held.shouldBypassCache ? held.getSpareBytes() : 0;
    for (Request request : requests) {
      spareBytes -= request.file.getBlockBytes(request.block);
      if (spareBytes >= 0) {
        reads.add(request.file.describeRead(request.block));
      }
    }
    held.disk.readUncached(reads);
    for (int index = 0; index < requests.size(); index++) {
      Request request = requests.get(index);
      if (index >= reads.size()
          || !request.file.holdBlock(request.block, reads.get(index).target())) {
        request.file.adviseBlock(request.block);
      }
    }
  }
}
