package io.foldlake.jdbc;

import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The columns of a result. A gateway does not report from which tables they come. */
final class ResultColumns implements ResultSetMetaData, SelfWrapper {
  /** Tools allocate the display size, and strings have no declared length. */
  private static final int MAX_DISPLAY_SIZE = 255;

  private final List<String> names;
  private final List<SqlType> types;
  private final Map<String, Integer> indexesByLabel = new HashMap<>();

  ResultColumns(List<String> names, List<SqlType> types) {
    this.names = names;
    this.types = types;
  }

  /** Returns the first column named {@code label}, or else the first that differs only in case. */
  int findColumn(String label) throws SQLException {
    int index = indexesByLabel.computeIfAbsent(label, this::searchColumn);
    if (index < 0) {
      throw new SQLException("the result has no column=" + label + "; columns=" + names, "42S22");
    }
    return index + 1;
  }

  private int searchColumn(String label) {
    return names.contains(label)
        ? names.indexOf(label)
        : IntStream.range(0, names.size())
            .filter(index -> names.get(index).equalsIgnoreCase(label))
            .findFirst()
            .orElse(-1);
  }

  int convertIndex(int index) throws SQLException {
    return SqlErrors.convertIndex("column_index", index, names.size());
  }

  SqlType getType(int index) throws SQLException {
    return types.get(convertIndex(index));
  }

  @Override
  public int getColumnCount() {
    return names.size();
  }

  @Override
  public String getColumnLabel(int index) throws SQLException {
    return names.get(convertIndex(index));
  }

  @Override
  public String getColumnName(int index) throws SQLException {
    return getColumnLabel(index);
  }

  @Override
  public int getColumnType(int index) throws SQLException {
    return getType(index).code();
  }

  @Override
  public String getColumnTypeName(int index) throws SQLException {
    return getType(index).name();
  }

  @Override
  public String getColumnClassName(int index) throws SQLException {
    return getType(index).getObjectClass().getName();
  }

  @Override
  public int getPrecision(int index) throws SQLException {
    return getType(index).precision();
  }

  @Override
  public int getScale(int index) throws SQLException {
    return getType(index).scale();
  }

  @Override
  public int getColumnDisplaySize(int index) throws SQLException {
    int precision = getPrecision(index);
    // A number can also have a sign, a point and an exponent.
    return precision == 0 || precision > MAX_DISPLAY_SIZE
        ? MAX_DISPLAY_SIZE
        : precision + (isSigned(index) ? 7 : 0);
  }

  @Override
  public boolean isSigned(int index) throws SQLException {
    return getType(index).isNumeric();
  }

  @Override
  public boolean isCaseSensitive(int index) throws SQLException {
    return getColumnType(index) == Types.VARCHAR;
  }

  @Override
  public int isNullable(int index) {
    return columnNullableUnknown;
  }

  @Override
  public boolean isAutoIncrement(int index) {
    return false;
  }

  @Override
  public boolean isSearchable(int index) {
    return true;
  }

  @Override
  public boolean isCurrency(int index) {
    return false;
  }

  @Override
  public boolean isReadOnly(int index) {
    return true;
  }

  @Override
  public boolean isWritable(int index) {
    return false;
  }

  @Override
  public boolean isDefinitelyWritable(int index) {
    return false;
  }

  @Override
  public String getCatalogName(int index) {
    return "";
  }

  @Override
  public String getSchemaName(int index) {
    return "";
  }

  @Override
  public String getTableName(int index) {
    return "";
  }
}
