package io.foldlake.changelog.arrow;

import static io.foldlake.format.ColumnValues.DECIMAL_BYTES;
import static java.util.Objects.requireNonNull;

import io.foldlake.common.FoldlakeException;
import io.foldlake.format.Bitmaps;
import io.foldlake.format.Bytes;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnTree;
import io.foldlake.format.Columns;
import io.foldlake.format.LongColumn;
import io.foldlake.format.NestedCodec;
import java.util.List;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/**
 * Converts untrusted Arrow arrays of one field to validated columns. The result depends only on the
 * logical values: neither on the encoding, nor on the content of nulls and unused rows. An unused
 * row is zero or empty, and not null. Not thread-safe.
 */
public final class ColumnDecoder {

  private final ArrowField field;
  private final ColumnDefinition target;
  private @Nullable Column dictionary;

  public ColumnDecoder(ArrowField field, ColumnDefinition target) {
    this.field = field;
    this.target = target;
  }

  /**
   * Returns a column in which the used rows are null. Throws INVALID_ARGUMENT if that is not
   * allowed.
   */
  public static Column createNullColumn(
      ColumnDefinition target, int rowCount, long @Nullable [] usedRows) {
    ArrowType type = ArrowType.Null.INSTANCE;
    ColumnDecoder decoder =
        new ColumnDecoder(new ArrowField(target.name(), type, true, null, 0), target);
    return requireNonNull(
        decoder.decodeRows(
            new ArrowArray(type, rowCount, false, List.of()), 0, rowCount, usedRows, 0));
  }

  public long getDictionaryBytes() {
    return dictionary == null ? 0 : dictionary.getSizeBytes();
  }

  /**
   * Replaces or extends the dictionary. Throws LIMIT_EXCEEDED if it would exceed {@code maxBytes}.
   */
  public void loadDictionary(ArrowArray array, boolean isDelta, int maxBytes) {
    Column previous = isDelta ? dictionary : null;
    long remainingBytes =
        maxBytes
            - (previous == null ? 0 : previous.getSizeBytes())
            - (long) array.rowCount() * Long.BYTES;
    Column values =
        remainingBytes < 0
            ? null
            : ArrayReader.readRows(array, 0, array.rowCount(), null, (int) remainingBytes);
    if (values == null) {
      throw FoldlakeException.limitExceeded(
          "the dictionary of column=%s exceeds remaining_bytes=%d", target.name(), maxBytes);
    }
    dictionary =
        previous == null ? values : Columns.concatenateColumns(new Column[] {previous, values});
  }

  /**
   * Returns the rows {@code [from, from + rowCount)}, or null if they are strings or binary values
   * of over {@code maxDataBytes} in all. Throws INVALID_ARGUMENT.
   *
   * @param usedRows one bit for each of those rows, clear if its value is ignored; null for all
   */
  public @Nullable Column decodeRows(
      ArrowArray array, int from, int rowCount, long @Nullable [] usedRows, int maxDataBytes) {
    try {
      if (!array.children().isEmpty()) {
        ColumnTree tree =
            new NestedDecoder(maxDataBytes)
                .decodeTree(field, target.type(), array, from, rowCount, usedRows);
        if (tree == null) {
          return null;
        }
        long[] validity =
            computeValidity(((ColumnTree.Branch) tree).validity(), from, rowCount, usedRows);
        return NestedCodec.encodeValues(target.type(), tree, validity, maxDataBytes);
      }
      Column column = ArrayReader.readRows(array, from, rowCount, usedRows, maxDataBytes);
      // Nulls fit every type, and a stream can send their dictionary later or never.
      if (column != null && field.indexType() != null && hasValues(column)) {
        column = resolveIndexes((LongColumn) column, from, maxDataBytes);
      }
      if (column == null) {
        return null;
      }
      long[] validity = computeValidity(column.validity(), from, rowCount, usedRows);
      ArrowType sourceType = hasValues(column) ? field.type() : ArrowType.Null.INSTANCE;
      if (!ColumnCaster.isCastable(sourceType, target.type())) {
        throw FoldlakeException.invalidArgument(
            "type=%s cannot be cast to type=%s", sourceType, ArrowTypes.formatType(target.type()));
      }
      return switch (new ColumnCaster(sourceType, target.type(), from).castColumn(column)) {
        case LongColumn longs -> new LongColumn(rowCount, longs.values(), validity);
        case BytesColumn bytes when usedRows != null && target.type().hasFixedLength() ->
            fillUnusedValues(bytes, validity);
        case BytesColumn bytes ->
            new BytesColumn(rowCount, bytes.offsets(), bytes.data(), validity);
      };
    } catch (FoldlakeException e) {
      throw new FoldlakeException(e.getCode(), "column=" + target.name() + ": " + e.getDetail(), e);
    }
  }

  private long @Nullable [] computeValidity(
      long @Nullable [] presentRows, int from, int rowCount, long @Nullable [] usedRows) {
    long[] validity = RowMasks.computeValidity(presentRows, usedRows, rowCount);
    if (validity != null && !target.isNullable()) {
      throw FoldlakeException.invalidArgument(
          "null at row=%d, but the column is not nullable",
          from + RowMasks.findClearBit(validity, 0, rowCount));
    }
    return validity;
  }

  private static boolean hasValues(Column column) {
    long[] presentRows = column.validity();
    return presentRows == null || Bitmaps.countBits(presentRows, column.rowCount()) > 0;
  }

  private @Nullable Column resolveIndexes(LongColumn indexColumn, int from, int maxDataBytes) {
    int rowCount = indexColumn.rowCount();
    long[] indexes = indexColumn.values();
    Column entries = dictionary;
    if (entries == null) {
      throw FoldlakeException.invalidArgument(
          "a record batch precedes dictionary_id=%d", field.dictionaryId());
    }
    long[] presentRows = Bitmaps.allocateBits(rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (!indexColumn.isNull(row)) {
        if (indexes[row] < 0 || indexes[row] >= entries.rowCount()) {
          throw FoldlakeException.invalidArgument(
              "index=%d at row=%d is outside a dictionary of length=%d",
              indexes[row], from + row, entries.rowCount());
        }
        presentRows[row >>> 6] |= entries.isNull((int) indexes[row]) ? 0 : 1L << row;
      }
    }
    if (entries instanceof BytesColumn bytes) {
      boolean isDecimal = field.type() instanceof ArrowType.Decimal;
      return gatherBytes(bytes, indexes, presentRows, isDecimal ? Integer.MAX_VALUE : maxDataBytes);
    }
    long[] values = ((LongColumn) entries).values();
    for (int row = 0; row < rowCount; row++) {
      indexes[row] = RowMasks.isSet(presentRows, row) ? values[(int) indexes[row]] : 0;
    }
    return new LongColumn(rowCount, indexes, presentRows);
  }

  private static @Nullable BytesColumn gatherBytes(
      BytesColumn entries, long[] indexes, long[] presentRows, int maxDataBytes) {
    int[] entryOffsets = entries.offsets();
    int[] offsets = new int[indexes.length + 1];
    for (int row = 0; row < indexes.length; row++) {
      int index = (int) indexes[row];
      int length =
          RowMasks.isSet(presentRows, row) ? entryOffsets[index + 1] - entryOffsets[index] : 0;
      if (length > maxDataBytes - offsets[row]) {
        return null;
      }
      offsets[row + 1] = offsets[row] + length;
    }
    byte[] data = Bytes.allocatePadded(offsets[indexes.length]);
    for (int row = 0; row < indexes.length; row++) {
      Bytes.copyValue(
          entries.data(),
          entryOffsets[(int) indexes[row]],
          data,
          offsets[row],
          offsets[row + 1] - offsets[row]);
    }
    return new BytesColumn(indexes.length, offsets, data, presentRows);
  }

  /** Gives the unused rows of a wide decimal or UUID column, which are not null, the value 0. */
  private static BytesColumn fillUnusedValues(BytesColumn column, long @Nullable [] validity) {
    int[] offsets = new int[column.rowCount() + 1];
    byte[] data = new byte[column.rowCount() * DECIMAL_BYTES];
    for (int row = 0; row < column.rowCount(); row++) {
      int start = column.offsets()[row];
      System.arraycopy(column.data(), start, data, offsets[row], column.offsets()[row + 1] - start);
      offsets[row + 1] = offsets[row] + (RowMasks.isSet(validity, row) ? DECIMAL_BYTES : 0);
    }
    return new BytesColumn(column.rowCount(), offsets, data, validity);
  }
}
