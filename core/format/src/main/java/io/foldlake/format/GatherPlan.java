package io.foldlake.format;

import org.jspecify.annotations.Nullable;

/**
 * The rows of a gather, in blocks, and grouped by source within each block. A loop over one source
 * takes a few instructions a row, so the processor overlaps more cache misses than in a loop that
 * changes its source with each row. See journal/engine-cpu.md. Not thread-safe.
 */
final class GatherPlan {
  /** The cache lines of this many byte arrays stay cached between their prefetch and their copy. */
  private static final int BLOCK_ROW_COUNT = 2048;

  /** With fewer rows in a group, starting its loops costs more than they save. */
  private static final int MIN_MEAN_GROUP_ROW_COUNT = 8;

  private final int rowCount;
  private final int[] sourceIndexes;

  // Group g has the elements [groupStarts[g], groupStarts[g + 1]) of the three arrays after these.
  private final int[] groupSources;
  private final int[] groupStarts;
  private int groupCount;
  private final int[] sourceRows;
  private final int[] targetRows;
  private final int[] groupedValueStarts;

  /** By target row, where its byte array starts in its source. */
  private final int[] valueStarts;

  private GatherPlan(int sourceCount, int[] sourceIndexes, int[] rowIndexes, int rowCount) {
    this.rowCount = rowCount;
    this.sourceIndexes = sourceIndexes;
    groupSources = new int[sourceCount * Math.ceilDiv(rowCount, BLOCK_ROW_COUNT)];
    groupStarts = new int[groupSources.length + 1];
    sourceRows = new int[rowCount];
    targetRows = new int[rowCount];
    groupedValueStarts = new int[rowCount];
    valueStarts = new int[rowCount];
    for (int from = 0; from < rowCount; from += BLOCK_ROW_COUNT) {
      groupBlock(sourceCount, rowIndexes, from, Math.min(rowCount, from + BLOCK_ROW_COUNT));
    }
  }

  /** Returns a plan for {@link RowBatch#gatherRows}, or null if it would not gain. */
  static @Nullable GatherPlan planGather(
      int sourceCount, int[] sourceIndexes, int[] rowIndexes, int rowCount) {
    return sourceCount > 1
            && sourceCount <= Math.min(rowCount, BLOCK_ROW_COUNT) / MIN_MEAN_GROUP_ROW_COUNT
        ? new GatherPlan(sourceCount, sourceIndexes, rowIndexes, rowCount)
        : null;
  }

  private void groupBlock(int sourceCount, int[] rowIndexes, int from, int to) {
    int[] positions = new int[sourceCount];
    for (int row = from; row < to; row++) {
      positions[sourceIndexes[row]]++;
    }
    for (int source = 0; source < sourceCount; source++) {
      if (positions[source] > 0) {
        groupSources[groupCount] = source;
        groupStarts[groupCount + 1] = groupStarts[groupCount] + positions[source];
        positions[source] = groupStarts[groupCount++];
      }
    }
    for (int row = from; row < to; row++) {
      int index = positions[sourceIndexes[row]]++;
      sourceRows[index] = rowIndexes[row];
      targetRows[index] = row;
    }
  }

  Column gatherColumn(Column[] sources, long @Nullable [] validity) {
    if (sources[0] instanceof BytesColumn) {
      return gatherBytes(sources, validity);
    }
    long[] values = new long[rowCount];
    for (int group = 0; group < groupCount; group++) {
      copyLongs(((LongColumn) sources[groupSources[group]]).values(), group, values);
    }
    return new LongColumn(rowCount, values, validity);
  }

  private void copyLongs(long[] sourceValues, int group, long[] values) {
    for (int index = groupStarts[group], end = groupStarts[group + 1]; index < end; index++) {
      values[targetRows[index]] = sourceValues[sourceRows[index]];
    }
  }

  private BytesColumn gatherBytes(Column[] sources, long @Nullable [] validity) {
    byte[][] sourceData = new byte[sources.length][];
    int[] offsets = new int[rowCount + 1];
    for (int group = 0; group < groupCount; group++) {
      BytesColumn column = (BytesColumn) sources[groupSources[group]];
      sourceData[groupSources[group]] = column.data();
      locateValues(column.offsets(), group, offsets);
    }
    byte[] data = Bytes.allocatePadded(sumLengths(offsets));
    for (int from = 0, group = 0; from < rowCount; from += BLOCK_ROW_COUNT) {
      int to = Math.min(rowCount, from + BLOCK_ROW_COUNT);
      for (; groupStarts[group] < to; group++) {
        data[offsets[from]] ^=
            Columns.prefetchValues(
                sourceData[groupSources[group]],
                groupedValueStarts,
                groupStarts[group],
                groupStarts[group + 1]);
      }
      Columns.copyValues(sourceData, sourceIndexes, valueStarts, offsets, data, from, to);
    }
    return new BytesColumn(rowCount, offsets, data, validity);
  }

  /** Stores the start of each value of {@code group}, and its length as its end offset. */
  private void locateValues(int[] sourceOffsets, int group, int[] offsets) {
    for (int index = groupStarts[group], end = groupStarts[group + 1]; index < end; index++) {
      int start = sourceOffsets[sourceRows[index]];
      groupedValueStarts[index] = start;
      valueStarts[targetRows[index]] = start;
      offsets[targetRows[index] + 1] = sourceOffsets[sourceRows[index] + 1] - start;
    }
  }

  /** Turns lengths into offsets, and returns their sum. */
  private static long sumLengths(int[] offsets) {
    long sizeBytes = 0;
    for (int index = 1; index < offsets.length; index++) {
      sizeBytes += offsets[index];
      offsets[index] = (int) sizeBytes;
    }
    return sizeBytes;
  }
}
