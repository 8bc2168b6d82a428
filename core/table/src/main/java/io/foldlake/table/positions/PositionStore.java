package io.foldlake.table.positions;

import io.foldlake.runtime.SharedLoads;
import io.foldlake.table.files.BoundedCache;
import io.foldlake.table.files.ParallelLoop;
import io.foldlake.table.files.TableObjects;
import io.foldlake.table.files.UploadQueue;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.PositionList;
import io.foldlake.table.metadata.SortedRun;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads and writes the position lists of one table, through a cache. Thread-safe. */
public final class PositionStore {
  /** The heap that a map entry and a small bitmap take beyond their serialized size. */
  private static final int TARGET_OVERHEAD_BYTES = 320;

  private final SharedLoads<PositionList, DeletedPositions> loads = new SharedLoads<>();
  private final TableObjects objects;
  private final BoundedCache<PositionList, DeletedPositions> cache;

  public PositionStore(TableObjects objects, BoundedCache<PositionList, DeletedPositions> cache) {
    this.objects = objects;
    this.cache = cache;
  }

  /**
   * Returns every position list of {@code runs}. Lists that are not cached are read concurrently.
   */
  public List<DeletedPositions> loadPositions(List<SortedRun> runs) {
    List<PositionList> lists = new ArrayList<>();
    runs.forEach(run -> lists.addAll(run.positionLists()));
    DeletedPositions[] positions = new DeletedPositions[lists.size()];
    List<Integer> missingIndexes = new ArrayList<>();
    for (int index = 0; index < positions.length; index++) {
      DeletedPositions cached = cache.getValue(lists.get(index));
      if (cached == null) {
        missingIndexes.add(index);
      } else {
        positions[index] = cached;
      }
    }
    ParallelLoop.runIterations(
        objects.scheduler(),
        missingIndexes.size(),
        iteration -> {
          int index = missingIndexes.get(iteration);
          PositionList list = lists.get(index);
          positions[index] = loads.loadValue(list, () -> readPositions(list));
        });
    return Arrays.asList(positions);
  }

  private DeletedPositions readPositions(PositionList list) {
    DeletedPositions positions = cache.getValue(list);
    if (positions == null) {
      positions =
          PositionCodec.decodePositions(
              objects.readRange(list.file(), list.offset(), list.length()), list);
      cachePositions(list, positions);
    }
    return positions;
  }

  /**
   * Starts to write {@code lists}, of buckets {@code firstBucket} to {@code lastBucket}, as one
   * object.
   */
  public List<PositionList> writePositions(
      List<DeletedPositions> lists,
      int firstBucket,
      int lastBucket,
      long epoch,
      UploadQueue uploads) {
    int[] offsets = new int[lists.size() + 1];
    for (int index = 0; index < lists.size(); index++) {
      offsets[index + 1] =
          Math.addExact(offsets[index], PositionCodec.computeSizeBytes(lists.get(index)));
    }
    ByteBuffer content = ByteBuffer.allocate(offsets[lists.size()]);
    lists.forEach(positions -> PositionCodec.encodePositions(positions, content));
    ObjectRef file =
        objects.enqueueUpload(
            ObjectRef.Kind.POSITIONS,
            firstBucket,
            lastBucket,
            epoch,
            List.of(content.flip()),
            uploads);
    List<PositionList> references = new ArrayList<>();
    for (int index = 0; index < lists.size(); index++) {
      references.add(new PositionList(file, offsets[index], offsets[index + 1] - offsets[index]));
      cachePositions(references.getLast(), lists.get(index));
    }
    return references;
  }

  /** Removes the lists of a run that is no longer live from the cache. */
  public void releasePositions(SortedRun run) {
    run.positionLists().forEach(cache::removeValue);
  }

  public void releaseMemory() {
    cache.removeValuesOf(this);
  }

  private void cachePositions(PositionList list, DeletedPositions positions) {
    cache.putValue(
        this,
        list,
        positions,
        2L * list.length() + (long) TARGET_OVERHEAD_BYTES * positions.rowsByTarget().size());
  }
}
