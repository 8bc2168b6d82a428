package io.foldlake.changelog;

import io.foldlake.format.BytesColumn;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import java.nio.charset.StandardCharsets;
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
  static final List<ColumnDefinition> ALL = List.of(KIND, SNAPSHOT_ID, COMMIT_INDEX);

  /** The two characters of each kind, indexed by the constants of {@link ChangelogWriter}. */
  private static final byte[] KIND_NAMES = "+I-U+U-D".getBytes(StandardCharsets.US_ASCII);

  private ChangeColumns() {}

  /** Returns {@code columns} followed by the change columns. */
  public static List<ColumnDefinition> appendChangeColumns(List<ColumnDefinition> columns) {
    return Stream.concat(columns.stream(), ALL.stream()).toList();
  }

  static BytesColumn encodeKinds(byte[] kinds, int from, int to) {
    int[] offsets = new int[to - from + 1];
    byte[] data = new byte[2 * (to - from)];
    for (int row = 0; row < to - from; row++) {
      data[2 * row] = KIND_NAMES[2 * kinds[from + row]];
      data[2 * row + 1] = KIND_NAMES[2 * kinds[from + row] + 1];
      offsets[row + 1] = 2 * row + 2;
    }
    return new BytesColumn(to - from, offsets, data, null);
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
