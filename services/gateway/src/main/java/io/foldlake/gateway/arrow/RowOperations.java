package io.foldlake.gateway.arrow;

import io.foldlake.common.FoldlakeException;
import io.foldlake.format.Bitmaps;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.ChangeBatch;
import io.foldlake.format.RowBatch;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The values of the {@code _op} column for a range of rows. */
final class RowOperations {
  private static final int MAX_REPORTED_BYTES = 32;

  private final int rowCount;
  private final BitSet deletes = new BitSet();
  private final BitSet ignored = new BitSet();
  private int retractionCount;

  private RowOperations(int rowCount) {
    this.rowCount = rowCount;
  }

  static RowOperations createUpserts(int rowCount) {
    return new RowOperations(rowCount);
  }

  /** Parses operation names; {@code firstRow} is the index of the first in its record batch. */
  static RowOperations parseOperations(BytesColumn names, int firstRow) {
    RowOperations operations = new RowOperations(names.rowCount());
    byte[] data = names.data();
    int[] offsets = names.offsets();
    for (int row = 0; row < names.rowCount(); row++) {
      int start = offsets[row];
      int length = offsets[row + 1] - start;
      int name =
          length == 1
              ? data[start]
              : length == 2 && data[start] != 0 ? data[start] << 8 | data[start + 1] : 0;
      switch (name) {
        case 'U', '+' << 8 | 'I', '+' << 8 | 'U' -> {}
        case 'D', '-' << 8 | 'D' -> operations.deletes.set(row);
        case 'R' -> {
          operations.deletes.set(row);
          operations.retractionCount++;
        }
        case '-' << 8 | 'U' -> operations.ignored.set(row);
        default ->
            throw FoldlakeException.invalidArgument(
                "_op=%s at row=%d is not one of U, D, R, +I, -U, +U and -D",
                new String(
                    data, start, Math.min(length, MAX_REPORTED_BYTES), StandardCharsets.UTF_8),
                firstRow + row);
      }
    }
    return operations;
  }

  boolean hasRetractions() {
    return retractionCount > 0;
  }

  /** Returns whether a row is a delete that is not a retraction. */
  boolean hasPlainDeletes() {
    return deletes.cardinality() > retractionCount;
  }

  boolean hasIgnoredRows() {
    return !ignored.isEmpty();
  }

  /** Returns the bitmap of the rows that are upserts or deletes, or null for all. */
  long @Nullable [] getAppliedRows() {
    return invertRows(ignored);
  }

  /** Returns the bitmap of the rows that are upserts, or null for all. */
  long @Nullable [] getUpsertRows() {
    BitSet others = (BitSet) deletes.clone();
    others.or(ignored);
    return invertRows(others);
  }

  /** Returns {@code rows} with their operations, without the ignored ones. */
  ChangeBatch buildChanges(RowBatch rows) {
    if (ignored.isEmpty()) {
      return new ChangeBatch(rows, deletes);
    }
    int[] rowIndexes = new int[rowCount];
    BitSet keptDeletes = new BitSet();
    int keptCount = 0;
    for (int row = ignored.nextClearBit(0); row < rowCount; row = ignored.nextClearBit(row + 1)) {
      keptDeletes.set(keptCount, deletes.get(row));
      rowIndexes[keptCount++] = row;
    }
    return new ChangeBatch(rows.selectRows(rowIndexes, 0, keptCount), keptDeletes);
  }

  private long @Nullable [] invertRows(BitSet rows) {
    if (rows.isEmpty()) {
      return null;
    }
    BitSet inverted = (BitSet) rows.clone();
    inverted.flip(0, rowCount);
    return Arrays.copyOf(inverted.toLongArray(), Bitmaps.getWordCount(rowCount));
  }
}
