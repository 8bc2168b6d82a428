package io.foldlake.jdbc;

import io.foldlake.common.FoldlakeException;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLInvalidAuthorizationSpecException;
import java.sql.SQLSyntaxErrorException;
import java.sql.SQLTimeoutException;
import java.sql.SQLTransientConnectionException;
import java.sql.SQLTransientException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeoutException;

/** Creates the driver's exceptions, with their SQLSTATE codes. */
final class SqlErrors {
  private SqlErrors() {}

  static SQLException convertFailure(Exception failure) {
    String message = failure.getMessage();
    if (failure instanceof TimeoutException) {
      return new SQLTimeoutException(message, "57014", failure);
    }
    if (failure instanceof CancellationException) {
      return new SQLException("the query was cancelled", "57014", failure);
    }
    if (!(failure instanceof FoldlakeException error)) {
      return new SQLException(failure.toString(), "HY000", failure);
    }
    return switch (error.getCode()) {
      case INVALID_ARGUMENT -> new SQLSyntaxErrorException(message, "42000", error);
      case TABLE_NOT_FOUND -> new SQLSyntaxErrorException(message, "42S02", error);
      case PERMISSION_DENIED -> new SQLSyntaxErrorException(message, "42501", error);
      case UNAUTHENTICATED -> new SQLInvalidAuthorizationSpecException(message, "28000", error);
      case TEMPORARILY_REFUSED -> new SQLTransientConnectionException(message, "08006", error);
      case BACKPRESSURE -> new SQLTransientException(message, "53000", error);
      case LIMIT_EXCEEDED -> new SQLException(message, "54000", error);
      default -> new SQLException(message, "HY000", error);
    };
  }

  static SQLFeatureNotSupportedException createUnsupportedError(String feature) {
    return new SQLFeatureNotSupportedException("the driver does not support " + feature, "0A000");
  }

  static SQLFeatureNotSupportedException createReadOnlyError() {
    return createUnsupportedError("updates, because SQL is read-only");
  }

  /** Returns the index from 0 for a JDBC {@code index} from 1 to {@code count}. */
  static int convertIndex(String name, int index, int count) throws SQLException {
    if (index < 1 || index > count) {
      throw new SQLException(name + "=" + index + " is not between 1 and " + count, "07009");
    }
    return index - 1;
  }
}
