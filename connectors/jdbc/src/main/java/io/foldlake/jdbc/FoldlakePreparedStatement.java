package io.foldlake.jdbc;

import io.foldlake.client.SqlParameter;
import io.foldlake.client.SqlQuery;
import io.foldlake.common.FoldlakeException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.sql.Date;
import java.sql.ParameterMetaData;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.Time;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Calendar;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with parameters. Each execution is one call that carries the text and the values. */
final class FoldlakePreparedStatement extends AbstractPreparedStatement {
  private final SqlTemplate template;
  private final @Nullable BoundValue[] values;

  FoldlakePreparedStatement(FoldlakeConnection connection, SqlTemplate template) {
    super(connection);
    this.template = template;
    values = new BoundValue[template.parameterCount()];
  }

  @Override
  public ResultSet executeQuery() throws SQLException {
    List<SqlParameter> parameters = new ArrayList<>();
    List<String> expressions = new ArrayList<>();
    for (BoundValue value : values) {
      if (value == null) {
        throw new SQLException(
            "parameter_index=" + (expressions.size() + 1) + " has no value", "07001");
      }
      expressions.add(value.formatExpression(parameters));
    }
    return runQuery(template.formatSql(expressions), parameters);
  }

  @Override
  public ResultSet executeQuery(String sql) throws SQLException {
    throw new SQLException("a prepared statement cannot execute another text", "HY000");
  }

  @Override
  public boolean execute() throws SQLException {
    executeQuery();
    return true;
  }

  @Override
  public ResultSetMetaData getMetaData() throws SQLException {
    return describeStatement().describeColumns();
  }

  @Override
  public ParameterMetaData getParameterMetaData() throws SQLException {
    return new ParameterTypes(describeStatement().describeParameters());
  }

  private QueryCursor describeStatement() throws SQLException {
    try (QueryCursor description =
        openCursor(client -> SqlQuery.describeQuery(client, template.formatSql()))) {
      description.awaitFirstRow();
      return description;
    }
  }

  private void bindValue(int index, @Nullable Object value, @Nullable Calendar calendar)
      throws SQLException {
    checkOpen();
    try {
      values[SqlErrors.convertIndex("parameter_index", index, values.length)] =
          BoundValue.convertValue(value, calendar);
    } catch (FoldlakeException | DateTimeException e) {
      throw new SQLDataException("parameter_index=" + index + ": " + e.getMessage(), "22023", e);
    }
  }

  @Override
  public void clearParameters() {
    Arrays.fill(values, null);
  }

  @Override
  public void setDate(int index, @Nullable Date value, @Nullable Calendar calendar)
      throws SQLException {
    bindValue(index, value, calendar);
  }

  @Override
  public void setTime(int index, @Nullable Time value, @Nullable Calendar calendar)
      throws SQLException {
    bindValue(index, value, calendar);
  }

  @Override
  public void setTimestamp(int index, @Nullable Timestamp value, @Nullable Calendar calendar)
      throws SQLException {
    bindValue(index, value, calendar);
  }

  @Override
  public void setObject(int index, @Nullable Object value) throws SQLException {
    bindValue(index, value, null);
  }

  @Override
  public void setObject(int index, @Nullable Object value, int typeCode) throws SQLException {
    setObject(index, value == null ? null : ValueConverter.convertToType(value, typeCode));
  }

  @Override
  public void setObject(int index, @Nullable Object value, int typeCode, int scale)
      throws SQLException {
    if (value != null && (typeCode == Types.DECIMAL || typeCode == Types.NUMERIC)) {
      setObject(
          index,
          ValueConverter.convertValue(value, BigDecimal.class, null)
              .setScale(scale, RoundingMode.HALF_UP));
    } else {
      setObject(index, value, typeCode);
    }
  }
}
