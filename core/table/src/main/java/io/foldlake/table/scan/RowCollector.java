package io.foldlake.table.scan;

import io.foldlake.format.RowBatch;
import java.util.ArrayList;
import java.util.List;

/** Keeps all rows, and joins small batches. */
final class RowCollector implements RowReducer {
  private static final int RESULT_BYTES = 512 << 10;

  private final List<Integer> outputIndexes;
  private final List<RowBatch> batches = new ArrayList<>();
  private long sizeBytes;

  RowCollector(List<Integer> outputIndexes) {
    this.outputIndexes = outputIndexes;
  }

  @Override
  public void addRows(RowBatch rows) {
    batches.add(rows.selectColumns(outputIndexes));
    sizeBytes += Math.max(rows.getSizeBytes(), rows.rowCount());
  }

  @Override
  public boolean isFull() {
    return sizeBytes >= RESULT_BYTES;
  }

  @Override
  public RowBatch takeResult() {
    RowBatch result = batches.isEmpty() ? RowBatch.EMPTY : RowBatch.concatenateBatches(batches);
    batches.clear();
    sizeBytes = 0;
    return result;
  }
}
