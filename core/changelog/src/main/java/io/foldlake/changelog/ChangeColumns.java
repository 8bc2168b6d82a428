package io.foldlake.changelog;

import static java.util.Objects.requireNonNull;

import io.foldlake.format.BytesColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.DictionaryEncoder;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The columns that describe a change. They follow the table's columns, in files and in streams. */
public final class ChangeColumns {
  public static final ColumnDefinition KIND =
      new ColumnDefinition(-1, "_kind", ColumnType.of(ColumnType.Kind.STRING), false);
  public static final ColumnDefinition SNAPSHOT_ID =
      new ColumnDefinition(-2, "_snapshot_id", ColumnType.of(ColumnType.Kind.INT64), false);
  public static final ColumnDefinition COMMIT_INDEX =
      new ColumnDefinition(-3, "_commit_index", ColumnType.of(ColumnType.Kind.INT32), false);

  /** Not stored in files: a reader that needs it appends the time of the snapshot. */
  public static final ColumnDefinition COMMIT_TIME =
      new ColumnDefinition(
          -4, "_commit_time", new ColumnType(ColumnType.Kind.TIMESTAMP, 0, 3, "UTC"), false);

  static final List<ColumnDefinition> ALL = List.of(KIND, SNAPSHOT_ID, COMMIT_INDEX);

  /** The two characters of each kind, indexed by the constants of {@link ChangelogWriter}. */
  private static final byte[] KIND_NAMES = "+I-U+U-D".getBytes(StandardCharsets.US_ASCII);

  private static final DictionaryEncoder KIND_ENCODER = new DictionaryEncoder();
  private static final char[] KIND_CODES =
      requireNonNull(
          KIND_ENCODER.encodeValues(
              new BytesColumn(4, new int[] {0, 2, 4, 6, 8}, KIND_NAMES, null)));

  private ChangeColumns() {}

  /** Returns {@code columns} followed by the change columns. */
  public static List<ColumnDefinition> appendChangeColumns(List<ColumnDefinition> columns) {
    return Stream.concat(columns.stream(), ALL.stream()).toList();
  }

  /** Returns {@code columns} followed by {@link #COMMIT_TIME}. */
  public static List<ColumnDefinition> appendCommitTime(List<ColumnDefinition> columns) {
    return Stream.concat(columns.stream(), Stream.of(COMMIT_TIME)).toList();
  }

  /** Returns {@code rows} with a column of {@link #COMMIT_TIME} at {@code columnIndex}. */
  public static RowBatch insertCommitTime(RowBatch rows, int columnIndex, long timeMillis) {
    long[] values = new long[rows.rowCount()];
    Arrays.fill(values, timeMillis);
    List<Column> columns = new ArrayList<>(rows.columns());
    columns.add(columnIndex, new LongColumn(values.length, values, null));
    return new RowBatch(values.length, columns);
  }

  static BytesColumn encodeKinds(byte[] kinds, int from, int to) {
    char[] codes = new char[to - from];
    for (int row = 0; row < codes.length; row++) {
      codes[row] = KIND_CODES[kinds[from + row]];
    }
    return new BytesColumn(KIND_ENCODER.getDictionary(), codes, null);
  }

  static byte[] decodeKinds(BytesColumn column) {
    byte[] kinds = new byte[column.rowCount()];
    for (int row = 0; row < kinds.length; row++) {
      kinds[row] = decodeKind(column, row);
    }
    return kinds;
  }

  static byte decodeKind(BytesColumn column, int row) {
    boolean isAddition = column.data()[2 * row] == '+';
    if (column.data()[2 * row + 1] == 'U') {
      return isAddition ? ChangelogWriter.UPDATE_AFTER : ChangelogWriter.UPDATE_BEFORE;
    }
    return isAddition ? ChangelogWriter.INSERT : ChangelogWriter.DELETE;
  }
}
