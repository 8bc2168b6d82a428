package io.foldlake.jdbc;

import static java.util.Map.entry;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.RowIdLifetime;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Implements the constant methods of {@link DatabaseMetaData} from a table, by method name. */
final class DatabaseProperties {
  /** Every other boolean method returns false. */
  private static final Set<String> TRUE_METHOD_NAMES =
      Set.of(
          """
          allTablesAreSelectable isCatalogAtStart isReadOnly nullPlusNonNullIsNull nullsAreSortedAtEnd
          storesMixedCaseIdentifiers storesMixedCaseQuotedIdentifiers supportsColumnAliasing
          supportsCorrelatedSubqueries supportsExpressionsInOrderBy supportsFullOuterJoins
          supportsGroupBy supportsGroupByBeyondSelect supportsGroupByUnrelated supportsLikeEscapeClause
          supportsLimitedOuterJoins supportsNonNullableColumns supportsOpenCursorsAcrossCommit
          supportsOpenCursorsAcrossRollback supportsOpenStatementsAcrossCommit
          supportsOpenStatementsAcrossRollback supportsOrderByUnrelated supportsOuterJoins
          supportsSchemasInDataManipulation supportsSubqueriesInComparisons supportsSubqueriesInExists
          supportsSubqueriesInIns supportsSubqueriesInQuantifieds supportsTableCorrelationNames
          supportsUnion supportsUnionAll
          """
              .split("\\s+"));

  /** Every other numeric method returns 0, which stands for no limit or an unknown one. */
  private static final Map<String, Object> VALUES =
      Map.ofEntries(
          entry("getDatabaseProductName", "Foldlake"),
          entry("getDriverName", "Foldlake JDBC driver"),
          entry("getDriverVersion", FoldlakeDriver.VERSION),
          entry(
              "getDriverMajorVersion", FoldlakeDriver.parseVersionPart(FoldlakeDriver.VERSION, 0)),
          entry(
              "getDriverMinorVersion", FoldlakeDriver.parseVersionPart(FoldlakeDriver.VERSION, 1)),
          entry("getJDBCMajorVersion", 4),
          entry("getJDBCMinorVersion", 3),
          entry("getUserName", ""),
          entry("getIdentifierQuoteString", "\""),
          entry("getSearchStringEscape", "\\"),
          entry("getExtraNameCharacters", ""),
          entry(
              "getSQLKeywords",
              "ANTI,ASOF,ILIKE,LIMIT,OFFSET,PIVOT,POSITIONAL,QUALIFY,SEMI,SHOW,SUMMARIZE,UNPIVOT"),
          entry("getNumericFunctions", EscapeFunctions.NUMERIC_NAMES),
          entry("getStringFunctions", EscapeFunctions.STRING_NAMES),
          entry("getTimeDateFunctions", EscapeFunctions.TEMPORAL_NAMES),
          entry("getSystemFunctions", EscapeFunctions.SYSTEM_NAMES),
          entry("getCatalogTerm", "catalog"),
          entry("getCatalogSeparator", "."),
          entry("getSchemaTerm", "schema"),
          entry("getProcedureTerm", "procedure"),
          entry("getMaxStatementLength", 1 << 20),
          entry("getDefaultTransactionIsolation", Connection.TRANSACTION_READ_COMMITTED),
          entry("getResultSetHoldability", ResultSet.HOLD_CURSORS_OVER_COMMIT),
          entry("getSQLStateType", DatabaseMetaData.sqlStateSQL),
          entry("getRowIdLifetime", RowIdLifetime.ROWID_UNSUPPORTED));

  private static final String FOREIGN_KEY_COLUMNS =
      "PKTABLE_CAT PKTABLE_SCHEM PKTABLE_NAME PKCOLUMN_NAME FKTABLE_CAT FKTABLE_SCHEM FKTABLE_NAME FKCOLUMN_NAME #KEY_SEQ #UPDATE_RULE #DELETE_RULE FK_NAME PK_NAME #DEFERRABILITY";

  /** The columns of the listings of what Foldlake lacks. A number sign marks an integer. */
  private static final Map<String, String> EMPTY_LISTINGS =
      Map.ofEntries(
          entry("getCatalogs", "TABLE_CAT"),
          entry("getImportedKeys", FOREIGN_KEY_COLUMNS),
          entry("getExportedKeys", FOREIGN_KEY_COLUMNS),
          entry("getCrossReference", FOREIGN_KEY_COLUMNS),
          entry(
              "getProcedures",
              "PROCEDURE_CAT PROCEDURE_SCHEM PROCEDURE_NAME RESERVED1 RESERVED2 RESERVED3 REMARKS #PROCEDURE_TYPE SPECIFIC_NAME"),
          entry(
              "getProcedureColumns",
              "PROCEDURE_CAT PROCEDURE_SCHEM PROCEDURE_NAME COLUMN_NAME #COLUMN_TYPE #DATA_TYPE TYPE_NAME #PRECISION #LENGTH #SCALE #RADIX #NULLABLE REMARKS COLUMN_DEF #SQL_DATA_TYPE #SQL_DATETIME_SUB #CHAR_OCTET_LENGTH #ORDINAL_POSITION IS_NULLABLE SPECIFIC_NAME"),
          entry(
              "getFunctions",
              "FUNCTION_CAT FUNCTION_SCHEM FUNCTION_NAME REMARKS #FUNCTION_TYPE SPECIFIC_NAME"),
          entry(
              "getFunctionColumns",
              "FUNCTION_CAT FUNCTION_SCHEM FUNCTION_NAME COLUMN_NAME #COLUMN_TYPE #DATA_TYPE TYPE_NAME #PRECISION #LENGTH #SCALE #RADIX #NULLABLE REMARKS #CHAR_OCTET_LENGTH #ORDINAL_POSITION IS_NULLABLE SPECIFIC_NAME"),
          entry(
              "getColumnPrivileges",
              "TABLE_CAT TABLE_SCHEM TABLE_NAME COLUMN_NAME GRANTOR GRANTEE PRIVILEGE IS_GRANTABLE"),
          entry(
              "getTablePrivileges",
              "TABLE_CAT TABLE_SCHEM TABLE_NAME GRANTOR GRANTEE PRIVILEGE IS_GRANTABLE"),
          entry(
              "getVersionColumns",
              "#SCOPE COLUMN_NAME #DATA_TYPE TYPE_NAME #COLUMN_SIZE #BUFFER_LENGTH #DECIMAL_DIGITS #PSEUDO_COLUMN"),
          entry(
              "getPseudoColumns",
              "TABLE_CAT TABLE_SCHEM TABLE_NAME COLUMN_NAME #DATA_TYPE #COLUMN_SIZE #DECIMAL_DIGITS #NUM_PREC_RADIX COLUMN_USAGE REMARKS #CHAR_OCTET_LENGTH IS_NULLABLE"),
          entry(
              "getUDTs", "TYPE_CAT TYPE_SCHEM TYPE_NAME CLASS_NAME #DATA_TYPE REMARKS #BASE_TYPE"),
          entry(
              "getSuperTypes",
              "TYPE_CAT TYPE_SCHEM TYPE_NAME SUPERTYPE_CAT SUPERTYPE_SCHEM SUPERTYPE_NAME"),
          entry("getSuperTables", "TABLE_CAT TABLE_SCHEM TABLE_NAME SUPERTABLE_NAME"),
          entry(
              "getAttributes",
              "TYPE_CAT TYPE_SCHEM TYPE_NAME ATTR_NAME #DATA_TYPE ATTR_TYPE_NAME #ATTR_SIZE #DECIMAL_DIGITS #NUM_PREC_RADIX #NULLABLE REMARKS ATTR_DEF #SQL_DATA_TYPE #SQL_DATETIME_SUB #CHAR_OCTET_LENGTH #ORDINAL_POSITION IS_NULLABLE SCOPE_CATALOG SCOPE_SCHEMA SCOPE_TABLE #SOURCE_DATA_TYPE"),
          entry("getClientInfoProperties", "NAME #MAX_LEN DEFAULT_VALUE DESCRIPTION"));

  private DatabaseProperties() {}

  @SuppressWarnings("ReferenceEquality") // It implements equals.
  static DatabaseMetaData createMetadata(FoldlakeConnection connection) {
    return (DatabaseMetaData)
        Proxy.newProxyInstance(
            CatalogMetadata.class.getClassLoader(),
            new Class<?>[] {CatalogMetadata.class},
            (proxy, method, arguments) ->
                method.isDefault()
                    ? InvocationHandler.invokeDefault(proxy, method, arguments)
                    : switch (method.getName()) {
                      case "getConnection" -> connection;
                      case "getURL", "toString" -> connection.getAddress();
                      case "getDatabaseProductVersion" -> connection.getServerVersion();
                      case "hashCode" -> System.identityHashCode(proxy);
                      case "equals" -> proxy == arguments[0];
                      default -> getConstant((CatalogMetadata) proxy, method);
                    });
  }

  private static Object getConstant(CatalogMetadata metadata, Method method) throws SQLException {
    String columns = EMPTY_LISTINGS.get(method.getName());
    if (columns != null) {
      return metadata.runQuery(
          Stream.of(columns.split(" "))
              .map(name ->
                  "NULL::%s AS \"%s\""
                      .formatted(
                          name.startsWith("#") ? "INTEGER" : "VARCHAR", name.replace("#", "")))
              .collect(Collectors.joining(", ", "SELECT ", " LIMIT 0")));
    }
    return method.getReturnType() == boolean.class
        ? TRUE_METHOD_NAMES.contains(method.getName())
        : VALUES.getOrDefault(method.getName(), 0);
  }
}
