package io.foldlake.jdbc;

import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.Arrays;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The methods of {@link DatabaseMetaData} that depend on the cluster or on their arguments. {@link
 * DatabaseProperties} adds the constant ones. It is public because tools call it by reflection.
 */
public interface CatalogMetadata extends DatabaseMetaData, SelfWrapper {
  /** Returns a result set that closes its statement. */
  default ResultSet runQuery(String sql, @Nullable Object... values) throws SQLException {
    PreparedStatement statement = getConnection().prepareStatement(sql);
    try {
      statement.closeOnCompletion();
      for (int index = 0; index < values.length; index++) {
        statement.setObject(index + 1, values[index]);
      }
      return statement.executeQuery();
    } catch (SQLException e) {
      statement.close();
      throw e;
    }
  }

  @Override
  default ResultSet getSchemas() throws SQLException {
    return getSchemas(null, null);
  }

  @Override
  default ResultSet getSchemas(@Nullable String catalog, @Nullable String schemaPattern)
      throws SQLException {
    return runQuery(
        "SELECT 'main' AS TABLE_SCHEM, NULL::VARCHAR AS TABLE_CATALOG WHERE "
            + formatSchemaCondition(),
        catalog,
        schemaPattern);
  }

  @Override
  default ResultSet getTableTypes() throws SQLException {
    return runQuery("SELECT 'TABLE' AS TABLE_TYPE");
  }

  @Override
  default ResultSet getTables(
      @Nullable String catalog,
      @Nullable String schemaPattern,
      @Nullable String tablePattern,
      String @Nullable [] types)
      throws SQLException {
    return runQuery(
        """
        SELECT NULL::VARCHAR AS TABLE_CAT, 'main' AS TABLE_SCHEM, t.table_name AS TABLE_NAME,
          'TABLE' AS TABLE_TYPE, NULL::VARCHAR AS REMARKS, NULL::VARCHAR AS TYPE_CAT,
          NULL::VARCHAR AS TYPE_SCHEM, NULL::VARCHAR AS TYPE_NAME,
          NULL::VARCHAR AS SELF_REFERENCING_COL_NAME, NULL::VARCHAR AS REF_GENERATION
        FROM information_schema.tables t
        WHERE %s AND t.table_name LIKE coalesce(?, '%%') ESCAPE '\\' AND ? ORDER BY 3
        """
            .formatted(formatSchemaCondition()),
        catalog,
        schemaPattern,
        tablePattern,
        types == null || Arrays.asList(types).contains("TABLE"));
  }

  @Override
  default ResultSet getColumns(
      @Nullable String catalog,
      @Nullable String schemaPattern,
      @Nullable String tablePattern,
      @Nullable String columnPattern)
      throws SQLException {
    return runQuery(
        "FROM (%s) WHERE COLUMN_NAME LIKE coalesce(?, '%%') ESCAPE '\\' ORDER BY TABLE_NAME, ORDINAL_POSITION"
            .formatted(
                formatColumnQuery(formatTableCondition(catalog, schemaPattern, tablePattern))),
        columnPattern);
  }

  @Override
  default ResultSet getPrimaryKeys(
      @Nullable String catalog, @Nullable String schema, @Nullable String table)
      throws SQLException {
    return runQuery(
        """
        SELECT NULL::VARCHAR AS TABLE_CAT, 'main' AS TABLE_SCHEM, c.table_name AS TABLE_NAME,
          c.column_name AS COLUMN_NAME, ordinal_position::SMALLINT AS KEY_SEQ, constraint_name AS PK_NAME
        FROM information_schema.key_column_usage c WHERE %s ORDER BY 3, 4
        """
            .formatted(formatTableCondition(catalog, escapePattern(schema), escapePattern(table))));
  }

  @Override
  default ResultSet getIndexInfo(
      @Nullable String catalog,
      @Nullable String schema,
      @Nullable String table,
      boolean isUnique,
      boolean isApproximate)
      throws SQLException {
    return runQuery(
        """
        SELECT NULL::VARCHAR AS TABLE_CAT, 'main' AS TABLE_SCHEM, c.table_name AS TABLE_NAME,
          false AS NON_UNIQUE, NULL::VARCHAR AS INDEX_QUALIFIER, constraint_name AS INDEX_NAME,
          %s::SMALLINT AS "TYPE", c.ordinal_position::SMALLINT AS ORDINAL_POSITION,
          c.column_name AS COLUMN_NAME, NULL::VARCHAR AS ASC_OR_DESC, NULL::BIGINT AS CARDINALITY,
          NULL::BIGINT AS PAGES, NULL::VARCHAR AS FILTER_CONDITION
        FROM information_schema.key_column_usage c WHERE %s ORDER BY 6, 8
        """
            .formatted(
                tableIndexOther,
                formatTableCondition(catalog, escapePattern(schema), escapePattern(table))));
  }

  @Override
  default ResultSet getBestRowIdentifier(
      @Nullable String catalog,
      @Nullable String schema,
      @Nullable String table,
      int scope,
      boolean isNullable)
      throws SQLException {
    String condition = formatTableCondition(catalog, escapePattern(schema), escapePattern(table));
    return runQuery(
        """
        SELECT %s::SMALLINT AS "SCOPE", COLUMN_NAME, DATA_TYPE, TYPE_NAME, COLUMN_SIZE, BUFFER_LENGTH,
          DECIMAL_DIGITS, %s::SMALLINT AS PSEUDO_COLUMN
        FROM (%s) WHERE COLUMN_NAME IN (SELECT c.column_name FROM information_schema.key_column_usage c WHERE %s)
        ORDER BY ORDINAL_POSITION
        """
            .formatted(bestRowSession, bestRowNotPseudo, formatColumnQuery(condition), condition));
  }

  @Override
  default ResultSet getTypeInfo() throws SQLException {
    return runQuery(
        """
        SELECT t.name AS TYPE_NAME, code AS DATA_TYPE, max_precision AS "PRECISION",
          CASE WHEN t.name = 'VARCHAR' THEN '''' WHEN radix IS NULL THEN t.name || ' ''' END AS LITERAL_PREFIX,
          if(radix IS NULL, '''', NULL) AS LITERAL_SUFFIX,
          if(t.name = 'DECIMAL', 'precision,scale', NULL) AS CREATE_PARAMS, %s::SMALLINT AS NULLABLE,
          t.name = 'VARCHAR' AS CASE_SENSITIVE, if(t.name = 'VARCHAR', %s, %s)::SMALLINT AS SEARCHABLE,
          false AS UNSIGNED_ATTRIBUTE, false AS FIXED_PREC_SCALE, false AS AUTO_INCREMENT,
          NULL::VARCHAR AS LOCAL_TYPE_NAME, 0::SMALLINT AS MINIMUM_SCALE, max_scale::SMALLINT AS MAXIMUM_SCALE,
          NULL::INTEGER AS SQL_DATA_TYPE, NULL::INTEGER AS SQL_DATETIME_SUB, radix AS NUM_PREC_RADIX
        FROM %s ORDER BY code, type_index
        """
            .formatted(typeNullable, typeSearchable, typePredBasic, formatTypeTable()));
  }

  /** Takes a catalog and a schema pattern. Tools send an empty one for a database without any. */
  private static String formatSchemaCondition() {
    return "coalesce(?, '') = '' AND 'main' LIKE coalesce(nullif(?::VARCHAR, ''), '%') ESCAPE '\\'";
  }

  /** Lists the matching names, since only constants keep a gateway from opening every table. */
  private String formatTableCondition(
      @Nullable String catalog, @Nullable String schemaPattern, @Nullable String tablePattern)
      throws SQLException {
    StringJoiner condition =
        new StringJoiner(", ", "c.table_name IN (", ")").setEmptyValue("false");
    try (ResultSet tables = getTables(catalog, schemaPattern, tablePattern, null)) {
      while (tables.next()) {
        condition.add(tables.getStatement().enquoteLiteral(tables.getString("TABLE_NAME")));
      }
    }
    return condition.toString();
  }

  private static String formatColumnQuery(String tableCondition) {
    return """
    SELECT NULL::VARCHAR AS TABLE_CAT, 'main' AS TABLE_SCHEM, c.table_name AS TABLE_NAME,
      c.column_name AS COLUMN_NAME,
      CASE WHEN suffix(c.data_type, ']') THEN %s WHEN prefix(c.data_type, 'STRUCT') THEN %s
        ELSE coalesce(code, %s) END AS DATA_TYPE,
      coalesce(t.name, c.data_type) AS TYPE_NAME,
      coalesce(numeric_precision, max_precision)::INTEGER AS COLUMN_SIZE, NULL::INTEGER AS BUFFER_LENGTH,
      coalesce(numeric_scale, max_scale)::INTEGER AS DECIMAL_DIGITS, radix AS NUM_PREC_RADIX,
      (c.is_nullable = 'YES')::INTEGER AS NULLABLE, NULL::VARCHAR AS REMARKS, NULL::VARCHAR AS COLUMN_DEF,
      NULL::INTEGER AS SQL_DATA_TYPE, NULL::INTEGER AS SQL_DATETIME_SUB, NULL::INTEGER AS CHAR_OCTET_LENGTH,
      c.ordinal_position::INTEGER AS ORDINAL_POSITION, c.is_nullable AS IS_NULLABLE,
      NULL::VARCHAR AS SCOPE_CATALOG, NULL::VARCHAR AS SCOPE_SCHEMA, NULL::VARCHAR AS SCOPE_TABLE,
      NULL::SMALLINT AS SOURCE_DATA_TYPE, 'NO' AS IS_AUTOINCREMENT, 'NO' AS IS_GENERATEDCOLUMN
    FROM information_schema.columns c
      LEFT JOIN %s ON t.name = if(numeric_precision IS NULL, c.data_type, 'DECIMAL')
    WHERE %s
    """
        .formatted(Types.ARRAY, Types.STRUCT, Types.JAVA_OBJECT, formatTypeTable(), tableCondition);
  }

  private static String formatTypeTable() {
    return SqlType.SCALAR_TYPES.stream()
        .map(type ->
            "(%s, '%s', %s, %s, %s, %s)"
                .formatted(
                    SqlType.SCALAR_TYPES.indexOf(type),
                    type.name(),
                    type.code(),
                    type.precision(),
                    type.scale(),
                    type.isNumeric() ? "10" : "NULL"))
        .collect(
            Collectors.joining(
                ", ", "(VALUES ", ") t(type_index, name, code, max_precision, max_scale, radix)"));
  }

  private static @Nullable String escapePattern(@Nullable String name) {
    return name == null ? null : name.replaceAll("[\\\\%_]", "\\\\$0");
  }

  @Override
  default int getDatabaseMajorVersion() throws SQLException {
    return FoldlakeDriver.parseVersionPart(getDatabaseProductVersion(), 0);
  }

  @Override
  default int getDatabaseMinorVersion() throws SQLException {
    return FoldlakeDriver.parseVersionPart(getDatabaseProductVersion(), 1);
  }

  @Override
  default boolean supportsTransactionIsolationLevel(int level) throws SQLException {
    return level == getDefaultTransactionIsolation();
  }

  @Override
  default boolean supportsResultSetType(int type) throws SQLException {
    return type == ResultSet.TYPE_FORWARD_ONLY;
  }

  @Override
  default boolean supportsResultSetConcurrency(int type, int concurrency) throws SQLException {
    return supportsResultSetType(type) && concurrency == ResultSet.CONCUR_READ_ONLY;
  }

  @Override
  default boolean supportsResultSetHoldability(int holdability) throws SQLException {
    return holdability == getResultSetHoldability();
  }
}
