package io.foldlake.table.scan;

import io.foldlake.format.ColumnFilter;
import io.foldlake.format.RowBatch;
import io.foldlake.table.TableEngine;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.read.BucketScan;
import io.foldlake.table.read.ReaderMemory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a {@link ScanPlan} over a list of buckets, a batch at a time. Not thread-safe. */
public final class PlanCursor {
  /** The outputs for the rows between the previous result and {@code end}. */
  public record Result(RowBatch rows, ScanPosition end) {}

  private final TableEngine engine;
  private final TableDefinition definition;
  private final List<BucketState> buckets;
  private final ScanPlan plan;
  private final RowReducer reducer;
  private ScanPosition position;
  private @Nullable BucketScan scan;

  public PlanCursor(
      TableEngine engine,
      TableDefinition definition,
      List<BucketState> buckets,
      ScanPlan plan,
      ScanPosition start,
      long maxStateBytes) {
    this.engine = engine;
    this.definition = definition;
    this.buckets = buckets;
    this.plan = plan;
    position = start;
    reducer = plan.createReducer(definition.schema(), maxStateBytes);
  }

  /** Returns the heap of the bucket states and of the reader, apart from the reducer's state. */
  public long estimatePeakBytes() {
    var memory =
        new ReaderMemory(
            BucketScan.listReadColumns(
                definition.schema(), plan.listInputColumns(), plan.filters()));
    return buckets.stream().mapToLong(BucketState::estimateHeapBytes).sum()
        + buckets.stream().mapToLong(state -> memory.estimateScanBytes(state, 0)).max().orElse(0);
  }

  /** Returns whether {@link #takeResult} must be called before {@link #readBatch}. */
  public boolean hasResult() {
    return position.bucketIndex() == buckets.size() || reducer.isFull();
  }

  /** Passes the next matching rows to the reducer, and returns their number. */
  public int readBatch() {
    int bucketIndex = position.bucketIndex();
    if (scan == null) {
      scan =
          engine.scanBucket(
              definition, buckets.get(bucketIndex), plan.listInputColumns(), plan.filters());
      scan.skipRows(position.storedRow());
    }
    ColumnFilter bound = reducer.findBound();
    if (bound != null) {
      List<ColumnFilter> filters = new ArrayList<>(List.of(bound));
      filters.addAll(plan.filters());
      scan.narrowFilters(filters);
    }
    scan.setNumberings(reducer.getNumberings());
    if (!scan.hasNext()) {
      scan = null;
      position = new ScanPosition(bucketIndex + 1, 0);
      return 0;
    }
    RowBatch rows = scan.next();
    reducer.addRows(rows);
    position = new ScanPosition(bucketIndex, scan.getStoredRow());
    return rows.rowCount();
  }

  public Result takeResult() {
    return new Result(reducer.takeResult(), position);
  }
}
