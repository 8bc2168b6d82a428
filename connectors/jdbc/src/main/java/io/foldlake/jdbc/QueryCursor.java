package io.foldlake.jdbc;

import io.foldlake.client.SqlQuery;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeoutException;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;

/** The rows of a query, within its statement's limits. Any thread can close it. */
final class QueryCursor implements RowCursor {
  private final SqlQuery query;
  private long remainingRowCount;
  private boolean hasPendingRow;
  private volatile boolean isCancelled;

  /** A limit of 0 stands for none. */
  QueryCursor(SqlQuery query, long maxRowCount, int timeoutSeconds) {
    this.query = query;
    remainingRowCount = maxRowCount == 0 ? Long.MAX_VALUE : maxRowCount;
    if (timeoutSeconds > 0) {
      query.setTimeout(Duration.ofSeconds(timeoutSeconds));
    }
  }

  void awaitFirstRow() throws SQLException {
    hasPendingRow = readRow();
  }

  boolean hasPendingRow() {
    return hasPendingRow;
  }

  ResultColumns describeColumns() {
    List<Field> fields = query.getSchema().getFields();
    return new ResultColumns(
        fields.stream().map(Field::getName).toList(), SqlType.convertFields(fields));
  }

  List<SqlType> describeParameters() {
    return SqlType.convertFields(query.getParameterSchema().getFields());
  }

  @Override
  public boolean readRow() throws SQLException {
    if (hasPendingRow) {
      hasPendingRow = false;
      return true;
    }
    if (remainingRowCount == 0) {
      return false;
    }
    try {
      if (isCancelled) {
        throw new CancellationException();
      }
      boolean hasRow = query.readRow();
      remainingRowCount = hasRow ? remainingRowCount - 1 : 0;
      if (remainingRowCount == 0) {
        query.close();
      }
      return hasRow;
    } catch (TimeoutException | RuntimeException e) {
      close();
      throw SqlErrors.convertFailure(e);
    }
  }

  @Override
  public @Nullable Object getValue(int columnIndex) {
    return query.getValue(columnIndex);
  }

  @Override
  public void close() {
    isCancelled = true;
    query.close();
  }
}
