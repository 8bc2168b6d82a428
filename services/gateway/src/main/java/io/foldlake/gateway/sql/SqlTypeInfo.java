package io.foldlake.gateway.sql;

import java.sql.DatabaseMetaData;
import java.sql.Types;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flight.sql.impl.FlightSql;

/** The column types, as Flight SQL's {@code GetXdbcTypeInfo} describes them to BI tools. */
final class SqlTypeInfo {
  /** {@code code} is the same in XDBC and JDBC. A number has no {@code literalPrefix}. */
  private record Type(String name, int code, int columnSize, int maxScale, String literalPrefix) {}

  private static final List<Type> TYPES =
      List.of(
          new Type("BOOLEAN", Types.BIT, 1, 0, ""),
          new Type("TINYINT", Types.TINYINT, 3, 0, ""),
          new Type("SMALLINT", Types.SMALLINT, 5, 0, ""),
          new Type("INTEGER", Types.INTEGER, 10, 0, ""),
          new Type("BIGINT", Types.BIGINT, 19, 0, ""),
          new Type("FLOAT", Types.REAL, 7, 0, ""),
          new Type("DOUBLE", Types.DOUBLE, 15, 0, ""),
          new Type("DECIMAL", Types.DECIMAL, 38, 38, ""),
          new Type("VARCHAR", Types.VARCHAR, Integer.MAX_VALUE, 0, "'"),
          new Type("UUID", Types.VARCHAR, 36, 0, "UUID '"),
          new Type("BLOB", Types.VARBINARY, Integer.MAX_VALUE, 0, "BLOB '"),
          new Type("DATE", Types.DATE, 10, 0, "DATE '"),
          new Type("TIME", Types.TIME, 15, 6, "TIME '"),
          new Type("TIMESTAMP", Types.TIMESTAMP, 26, 6, "TIMESTAMP '"),
          new Type("TIMESTAMP WITH TIME ZONE", Types.TIMESTAMP, 32, 6, "TIMESTAMPTZ '"));

  private SqlTypeInfo() {}

  /** Returns the rows of the result, by column name. */
  static List<Map<String, Object>> listTypes(FlightSql.CommandGetXdbcTypeInfo command) {
    return TYPES.stream()
        .filter(type -> !command.hasDataType() || command.getDataType() == type.code())
        .sorted(Comparator.comparingInt(Type::code))
        .map(SqlTypeInfo::describeType)
        .toList();
  }

  private static Map<String, Object> describeType(Type type) {
    boolean isText = type.name().equals("VARCHAR");
    Map<String, Object> row = new HashMap<>();
    row.put("type_name", type.name());
    row.put("data_type", type.code());
    row.put("sql_data_type", type.code());
    row.put("column_size", type.columnSize());
    row.put("minimum_scale", 0);
    row.put("maximum_scale", type.maxScale());
    row.put("nullable", DatabaseMetaData.typeNullable);
    row.put("case_sensitive", isText);
    row.put(
        "searchable", isText ? DatabaseMetaData.typeSearchable : DatabaseMetaData.typePredBasic);
    row.put("fixed_prec_scale", false);
    if (!type.literalPrefix().isEmpty()) {
      row.put("literal_prefix", type.literalPrefix());
      row.put("literal_suffix", "'");
    }
    return row;
  }
}
