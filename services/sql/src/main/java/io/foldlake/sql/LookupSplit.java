package io.foldlake.sql;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.RowBatch;
import io.foldlake.runtime.WorkClass;
import java.util.Iterator;
import java.util.function.UnaryOperator;

/** The rows of some keys, which are looked up in smaller parts if they exceed a lookup's limit. */
record LookupSplit(RowBatch keys, UnaryOperator<RowBatch> lookup) implements RowSource.Split {
  @Override
  public Iterator<RowBatch> openSplit() {
    return new Iterator<>() {
      private int nextKey;
      private int partKeyCount = keys.rowCount();

      @Override
      public boolean hasNext() {
        return nextKey < keys.rowCount();
      }

      @Override
      public RowBatch next() {
        int endKey = Math.min(keys.rowCount(), nextKey + partKeyCount);
        try {
          RowBatch rows = lookup.apply(keys.sliceRows(nextKey, endKey));
          nextKey = endKey;
          return rows;
        } catch (FoldlakeException e) {
          if (e.getCode() != ErrorCode.LIMIT_EXCEEDED || partKeyCount == 1) {
            throw e;
          }
          partKeyCount = Math.ceilDiv(partKeyCount, 16);
          return next();
        }
      }
    };
  }

  @Override
  public WorkClass getWorkClass() {
    return WorkClass.INTERACTIVE;
  }
}
