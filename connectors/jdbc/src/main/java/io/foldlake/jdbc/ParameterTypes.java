package io.foldlake.jdbc;

import java.sql.ParameterMetaData;
import java.sql.SQLException;
import java.util.List;

/** The types that a statement expects. A value keeps the type of its setter regardless. */
record ParameterTypes(List<SqlType> types) implements ParameterMetaData, SelfWrapper {
  private SqlType getType(int index) throws SQLException {
    return types.get(SqlErrors.convertIndex("parameter_index", index, types.size()));
  }

  @Override
  public int getParameterCount() {
    return types.size();
  }

  @Override
  public int getParameterType(int index) throws SQLException {
    return getType(index).code();
  }

  @Override
  public String getParameterTypeName(int index) throws SQLException {
    return getType(index).name();
  }

  @Override
  public String getParameterClassName(int index) throws SQLException {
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
  public boolean isSigned(int index) throws SQLException {
    return getType(index).isNumeric();
  }

  @Override
  public int isNullable(int index) {
    return parameterNullable;
  }

  @Override
  public int getParameterMode(int index) {
    return parameterModeIn;
  }
}
