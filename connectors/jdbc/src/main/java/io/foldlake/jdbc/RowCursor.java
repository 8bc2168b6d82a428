package io.foldlake.jdbc;

import io.foldlake.client.SqlQuery;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** The rows of a result set, with the values that {@link SqlQuery} returns. */
interface RowCursor extends AutoCloseable {
  /** Moves to the next row. Returns false at the end. */
  boolean readRow() throws SQLException;

  /** {@code columnIndex} counts from 0. */
  @Nullable Object getValue(int columnIndex);

  @Override
  void close();
}
