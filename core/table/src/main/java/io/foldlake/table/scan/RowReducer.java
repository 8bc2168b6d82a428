package io.foldlake.table.scan;

import io.foldlake.format.ColumnFilter;
import io.foldlake.format.RowBatch;
import io.foldlake.format.StringNumbering;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Computes the outputs of a {@link ScanPlan} from rows of its input columns. Not thread-safe. */
public interface RowReducer {
  void addRows(RowBatch rows);

  /** Returns whether the result should be taken before more rows are added. */
  boolean isFull();

  /** Returns the result of the rows since the last call, which has no columns if it is empty. */
  RowBatch takeResult();

  /**
   * Returns, by the index of an input column, the numberings that the next rows may have in place
   * of their strings. They are valid until the next result.
   */
  default Map<Integer, ? extends StringNumbering> getNumberings() {
    return Map.of();
  }

  /** Returns a filter that only rejects rows that the reducer would drop, if it has one. */
  default @Nullable ColumnFilter findBound() {
    return null;
  }
}
