package io.foldlake.table.compaction;

import static java.util.Objects.requireNonNull;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.RowBatchBuilder;
import io.foldlake.format.TableSchema;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.files.SliceWriter;
import io.foldlake.table.metadata.SortedRun;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.read.KeySearch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Receives references to the rows that a merge selects, and copies them by column in batches. It
 * drops the tombstones that hide nothing, and records where each live row goes.
 */
final class MergeOutput {
  private static final int SAMPLED_TOMBSTONE_COUNT = 12;

  private final SliceStore store;
  private final TableSchema schema;

  /** The index of the version column, or -1. */
  private final int versionIndex;

  private final Supplier<List<SortedRun>> olderRuns;
  private final List<RunCursor.Candidates> sources = new ArrayList<>();
  private final OutputPositions tombstonePositions = new OutputPositions();
  private final long maxBatchBytes;
  private final int[] sourceIndexes;
  private final int[] rowIndexes;
  private int[] meanRowBytes = new int[16];
  private SliceWriter.@Nullable Segment segment;
  private int rowCount;
  private long pendingBytes;
  private long retiredBytes;
  private long windowStart;
  private int windowRowCount;

  /**
   * {@code olderRuns} returns the runs that precede the inputs, in any published state since the
   * merge began.
   */
  MergeOutput(
      SliceStore store,
      TableDefinition definition,
      long inputRowCount,
      Supplier<List<SortedRun>> olderRuns) {
    this.store = store;
    schema = definition.schema();
    versionIndex = definition.options().merge().findVersionIndex(schema);
    this.olderRuns = olderRuns;
    maxBatchBytes = store.getLimits().getBatchBytes();
    sourceIndexes = new int[Math.clamp(inputRowCount, 1, store.getLimits().batchRowCount())];
    rowIndexes = new int[sourceIndexes.length];
  }

  /** Directs the following rows to {@code segment}. */
  void setSegment(SliceWriter.Segment segment) {
    this.segment = segment;
  }

  /** Returns the source index of {@code candidates}, which is valid until {@link #flushRows}. */
  int addSource(RunCursor.Candidates candidates) {
    if (sources.size() == meanRowBytes.length) {
      meanRowBytes = Arrays.copyOf(meanRowBytes, 2 * meanRowBytes.length);
    }
    meanRowBytes[sources.size()] = candidates.meanRowBytes();
    sources.add(candidates);
    return sources.size() - 1;
  }

  /**
   * Notes that only pending rows keep {@code candidates} in memory. Returns whether to flush now.
   */
  boolean retireSource(RunCursor.Candidates candidates) {
    retiredBytes +=
        (long) candidates.meanRowBytes() * (candidates.batch().to() - candidates.batch().from());
    return retiredBytes >= 4 * maxBatchBytes;
  }

  /** Adds the next row in key order. Returns whether to flush now. */
  boolean addRow(int sourceIndex, int row) {
    sourceIndexes[rowCount] = sourceIndex;
    rowIndexes[rowCount++] = row;
    pendingBytes += meanRowBytes[sourceIndex];
    return rowCount == sourceIndexes.length || pendingBytes >= maxBatchBytes;
  }

  /** Writes the pending rows and forgets all sources. */
  void flushRows() {
    List<SortedRun> currentOlderRuns = olderRuns.get();
    List<RowBatch> batches = loadUsedSources();
    BitSet tombstones = dropUnneededTombstones(batches, currentOlderRuns);
    if (rowCount > 0) {
      recordPositions(tombstones);
      requireNonNull(segment)
          .appendRows(
              new ChangeBatch(
                  RowBatch.gatherRows(batches, sourceIndexes, rowIndexes, rowCount), tombstones));
      windowRowCount += rowCount;
      if (windowRowCount >= store.getLimits().getPositionWindowRowCount()) {
        windowStart += windowRowCount;
        windowRowCount = 0;
      }
    }
    sources.clear();
    rowCount = 0;
    pendingBytes = 0;
    retiredBytes = 0;
  }

  /** Returns the rows of each source, or none of them for a source without a pending row. */
  private List<RowBatch> loadUsedSources() {
    boolean[] isUsed = new boolean[sources.size()];
    for (int index = 0; index < rowCount; index++) {
      isUsed[sourceIndexes[index]] = true;
    }
    RowBatch empty = new RowBatchBuilder(schema.columns()).buildBatch();
    return IntStream.range(0, isUsed.length)
        .mapToObj(index -> isUsed[index] ? sources.get(index).batch().loadRows() : empty)
        .toList();
  }

  /** Returns the positions of the copied tombstones among all rows written. */
  OutputPositions getTombstonePositions() {
    return tombstonePositions;
  }

  /**
   * Keeps a tombstone while an older run holds its key, marked or not, and always if it holds a
   * version. If a sample shows none to drop, it keeps all, for a later merge to decide. Returns the
   * pending rows that remain tombstones.
   */
  private BitSet dropUnneededTombstones(List<RowBatch> batches, List<SortedRun> currentOlderRuns) {
    BitSet[] sourceTombstones =
        sources.stream().map(source -> source.batch().tombstones()).toArray(BitSet[]::new);
    BitSet tombstones = new BitSet();
    for (int index = 0; index < rowCount; index++) {
      if (sourceTombstones[sourceIndexes[index]].get(rowIndexes[index])) {
        tombstones.set(index);
      }
    }
    int[] indexes = tombstones.stream().filter(index -> !hasVersion(batches, index)).toArray();
    if (indexes.length == 0) {
      return tombstones;
    }
    if (indexes.length >= 2 * SAMPLED_TOMBSTONE_COUNT
        && areSampledKeysStored(batches, indexes, currentOlderRuns)) {
      return tombstones;
    }
    boolean[] isNeeded = findStoredKeys(batches, indexes, currentOlderRuns);
    BitSet keptTombstones = new BitSet();
    int keptCount = 0;
    int tombstoneIndex = 0;
    for (int index = 0; index < rowCount; index++) {
      if (tombstoneIndex < indexes.length
          && indexes[tombstoneIndex] == index
          && !isNeeded[tombstoneIndex++]) {
        continue;
      }
      if (tombstones.get(index)) {
        keptTombstones.set(keptCount);
      }
      sourceIndexes[keptCount] = sourceIndexes[index];
      rowIndexes[keptCount++] = rowIndexes[index];
    }
    rowCount = keptCount;
    return keptTombstones;
  }

  private boolean hasVersion(List<RowBatch> batches, int index) {
    return versionIndex >= 0
        && !batches.get(sourceIndexes[index]).columns().get(versionIndex).isNull(rowIndexes[index]);
  }

  /** A search in a large table is a disk read, and most workloads delete only old keys. */
  private boolean areSampledKeysStored(
      List<RowBatch> batches, int[] indexes, List<SortedRun> runs) {
    int[] sample = new int[SAMPLED_TOMBSTONE_COUNT];
    Arrays.setAll(sample, index -> indexes[index * (indexes.length - 1) / (sample.length - 1)]);
    boolean[] isStored = findStoredKeys(batches, sample, runs);
    return IntStream.range(0, isStored.length).allMatch(index -> isStored[index]);
  }

  /** Returns for each of the pending rows {@code indexes} whether {@code runs} hold its key. */
  private boolean[] findStoredKeys(List<RowBatch> batches, int[] indexes, List<SortedRun> runs) {
    RowBatch keyRows =
        RowBatch.gatherRows(
            batches.stream().map(batch -> batch.selectColumns(schema.keyIndexes())).toList(),
            Arrays.stream(indexes).map(index -> sourceIndexes[index]).toArray(),
            Arrays.stream(indexes).map(index -> rowIndexes[index]).toArray(),
            indexes.length);
    return KeySearch.findStoredKeys(store, schema, KeyColumn.encodeKeys(schema, keyRows), runs);
  }

  /**
   * Groups the output positions by source, with the tombstones last, and appends each group to its
   * bitmap.
   */
  private void recordPositions(BitSet tombstones) {
    int tombstoneGroup = sources.size();
    int[] groups = Arrays.copyOf(sourceIndexes, rowCount);
    tombstones.stream().forEach(index -> groups[index] = tombstoneGroup);
    int[] groupEnds = new int[tombstoneGroup + 2];
    for (int group : groups) {
      groupEnds[group + 1]++;
    }
    for (int group = 1; group < groupEnds.length; group++) {
      groupEnds[group] += groupEnds[group - 1];
    }
    int[] positions = new int[rowCount];
    for (int index = 0; index < rowCount; index++) {
      positions[groupEnds[groups[index]]++] = windowRowCount + index;
    }
    int start = 0;
    for (int group = 0; group <= tombstoneGroup; group++) {
      OutputPositions target =
          group == tombstoneGroup
              ? tombstonePositions
              : sources.get(group).mapping().outputPositions();
      target.getOffsets(windowStart).addN(positions, start, groupEnds[group] - start);
      start = groupEnds[group];
    }
  }
}
