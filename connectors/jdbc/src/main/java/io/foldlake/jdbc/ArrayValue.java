package io.foldlake.jdbc;

import java.sql.Array;
import java.sql.ResultSet;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.Types;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A list. Its dates and times are {@code java.time} objects. */
record ArrayValue(SqlType elementType, List<?> elements) implements Array {
  @Override
  public String getBaseTypeName() {
    return elementType.name();
  }

  @Override
  public int getBaseType() {
    return elementType.code();
  }

  @Override
  public Object getArray() throws SQLException {
    var array =
        (@Nullable Object[])
            java.lang.reflect.Array.newInstance(
                SqlType.getExactClass(elementType.code()), elements.size());
    Arrays.setAll(array, index -> elementType.wrapValue(elements.get(index)));
    return array;
  }

  @Override
  public Object getArray(Map<String, Class<?>> typeMap) throws SQLException {
    return getArray();
  }

  @Override
  public Object getArray(long index, int count) throws SQLException {
    return sliceElements(index, count).getArray();
  }

  @Override
  public Object getArray(long index, int count, Map<String, Class<?>> typeMap) throws SQLException {
    return getArray(index, count);
  }

  @Override
  public ResultSet getResultSet() throws SQLException {
    return getResultSet(1, elements.size());
  }

  @Override
  public ResultSet getResultSet(Map<String, Class<?>> typeMap) throws SQLException {
    return getResultSet();
  }

  @Override
  public ResultSet getResultSet(long index, int count) throws SQLException {
    List<?> slice = sliceElements(index, count).elements;
    var columns =
        new ResultColumns(
            List.of("INDEX", "VALUE"), List.of(SqlType.parseName("BIGINT"), elementType));
    return new FoldlakeResultSet(
        null,
        columns,
        new RowCursor() {
          private int rowIndex = -1;

          @Override
          public boolean readRow() {
            return ++rowIndex < slice.size();
          }

          @Override
          public @Nullable Object getValue(int columnIndex) {
            return columnIndex == 0 ? (Object) (index + rowIndex) : slice.get(rowIndex);
          }

          @Override
          public void close() {}
        });
  }

  @Override
  public ResultSet getResultSet(long index, int count, Map<String, Class<?>> typeMap)
      throws SQLException {
    return getResultSet(index, count);
  }

  private ArrayValue sliceElements(long index, int count) throws SQLException {
    if (index < 1 || index > elements.size() + 1L || count < 0) {
      throw new SQLDataException(
          "index="
              + index
              + " and count="
              + count
              + " are no range of an array with length="
              + elements.size(),
          "2202E");
    }
    return new ArrayValue(
        elementType,
        elements.subList((int) index - 1, (int) Math.min(index - 1 + count, elements.size())));
  }

  @Override
  public void free() {}

  @Override
  public String toString() {
    return ValueText.formatValue(elements);
  }

  /** Converts each element to {@code elementType}, where that is a known one. */
  static ArrayValue convertElements(SqlType elementType, @Nullable Object[] elements)
      throws SQLException {
    List<@Nullable Object> converted = new ArrayList<>();
    for (Object element : elements) {
      Object value =
          element == null ? null : ValueConverter.convertToType(element, elementType.code());
      converted.add(
          value != null && elementType.code() == Types.TIMESTAMP
              ? ValueConverter.convertValue(
                  value instanceof java.util.Date date
                      ? LegacyTimes.convertToLocal(date, null)
                      : value,
                  LocalDateTime.class,
                  null)
              : value);
    }
    return new ArrayValue(elementType, converted);
  }
}
