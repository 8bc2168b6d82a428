package io.foldlake.jdbc;

import static io.foldlake.jdbc.SqlErrors.createUnsupportedError;

import java.sql.Array;
import java.sql.ResultSetMetaData;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Struct;
import java.util.Calendar;
import org.jspecify.annotations.Nullable;

/** A forward-only, read-only result set. */
final class FoldlakeResultSet extends AbstractResultSet {
  private final @Nullable FoldlakeStatement statement;
  private final ResultColumns columns;
  private final RowCursor cursor;
  private volatile boolean isClosed;
  private long rowNumber;
  private boolean hasRow;
  private boolean wasNull;

  FoldlakeResultSet(
      @Nullable FoldlakeStatement statement, ResultColumns columns, RowCursor cursor) {
    this.statement = statement;
    this.columns = columns;
    this.cursor = cursor;
  }

  private void checkOpen() throws SQLException {
    if (isClosed) {
      throw new SQLException("the result set is closed", "24000");
    }
  }

  @Override
  public boolean next() throws SQLException {
    checkOpen();
    // A failed read leaves no current row.
    hasRow = false;
    hasRow = cursor.readRow();
    rowNumber += hasRow ? 1 : 0;
    return hasRow;
  }

  private @Nullable Object readValue(int index) throws SQLException {
    checkOpen();
    if (!hasRow) {
      throw new SQLException("the result set has no current row; call next first", "24000");
    }
    Object value = cursor.getValue(columns.convertIndex(index));
    wasNull = value == null;
    return value;
  }

  @Override
  <T> @Nullable T readValue(int index, Class<T> type, @Nullable Calendar calendar)
      throws SQLException {
    Object value = readValue(index);
    if (type == Array.class || type == Struct.class) {
      value = columns.getType(index).wrapValue(value);
    }
    return value == null ? null : ValueConverter.convertValue(value, type, calendar);
  }

  /** Returns a {@code java.time} object for a value that its {@code java.sql} class cannot hold. */
  @Override
  public @Nullable Object getObject(int index) throws SQLException {
    SqlType type = columns.getType(index);
    Object value = type.wrapValue(readValue(index));
    try {
      return value == null ? null : ValueConverter.convertValue(value, type.getObjectClass(), null);
    } catch (SQLDataException e) {
      return value;
    }
  }

  @Override
  public boolean wasNull() {
    return wasNull;
  }

  @Override
  public int findColumn(String label) throws SQLException {
    return columns.findColumn(label);
  }

  @Override
  public ResultSetMetaData getMetaData() {
    return columns;
  }

  @Override
  public @Nullable Statement getStatement() {
    return statement;
  }

  @Override
  public int getRow() {
    return hasRow ? Math.toIntExact(rowNumber) : 0;
  }

  @Override
  public boolean isBeforeFirst() throws SQLException {
    if (cursor instanceof QueryCursor query) {
      return query.hasPendingRow();
    }
    throw createUnsupportedError("isBeforeFirst for the elements of an array");
  }

  @Override
  public boolean isFirst() {
    return hasRow && rowNumber == 1;
  }

  @Override
  public boolean isAfterLast() {
    return !hasRow && rowNumber > 0;
  }

  @Override
  public void close() {
    isClosed = true;
    cursor.close();
    if (statement != null) {
      statement.handleResultSetClose(this);
    }
  }

  @Override
  public boolean isClosed() {
    return isClosed;
  }
}
