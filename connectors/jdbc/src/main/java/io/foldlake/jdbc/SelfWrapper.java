package io.foldlake.jdbc;

import java.sql.SQLException;
import java.sql.Wrapper;

/** A JDBC object that wraps no other. */
interface SelfWrapper extends Wrapper {
  @Override
  default boolean isWrapperFor(Class<?> type) {
    return type.isInstance(this);
  }

  @Override
  default <T> T unwrap(Class<T> type) throws SQLException {
    if (!isWrapperFor(type)) {
      throw new SQLException("the object does not implement type=" + type.getName(), "HY000");
    }
    return type.cast(this);
  }
}
