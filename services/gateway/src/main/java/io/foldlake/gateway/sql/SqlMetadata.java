package io.foldlake.gateway.sql;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Any;
import io.foldlake.changelog.arrow.ArrowTypes;
import io.foldlake.coordinator.TableState;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.server.api.TableCatalog;
import io.foldlake.sql.QueryParameter;
import io.foldlake.sql.SchemaNames;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.arrow.flight.FlightProducer;
import org.apache.arrow.flight.sql.FlightSqlColumnMetadata;
import org.apache.arrow.flight.sql.FlightSqlProducer.Schemas;
import org.apache.arrow.flight.sql.SqlInfoBuilder;
import org.apache.arrow.flight.sql.impl.FlightSql;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.VariableWidthFieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.dictionary.DictionaryProvider;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Answers the metadata commands of Flight SQL. All tables are in one schema, without a catalog. */
final class SqlMetadata {
  private static final String TABLE_TYPE = "TABLE";

  private final TableCatalog tables;

  SqlMetadata(TableCatalog tables) {
    this.tables = tables;
  }

  /** Returns the schema of a command's result. Throws INVALID_ARGUMENT for any other command. */
  static Schema getResultSchema(Any command) {
    return switch (FlightSqlService.getCommandName(command)) {
      case "CommandGetCatalogs" -> Schemas.GET_CATALOGS_SCHEMA;
      case "CommandGetDbSchemas" -> Schemas.GET_SCHEMAS_SCHEMA;
      case "CommandGetTableTypes" -> Schemas.GET_TABLE_TYPES_SCHEMA;
      case "CommandGetTables" ->
          FlightSqlService.unpackCommand(command, FlightSql.CommandGetTables.class)
                  .getIncludeSchema()
              ? Schemas.GET_TABLES_SCHEMA
              : Schemas.GET_TABLES_SCHEMA_NO_SCHEMA;
      case "CommandGetPrimaryKeys" -> Schemas.GET_PRIMARY_KEYS_SCHEMA;
      case "CommandGetImportedKeys" -> Schemas.GET_IMPORTED_KEYS_SCHEMA;
      case "CommandGetExportedKeys" -> Schemas.GET_EXPORTED_KEYS_SCHEMA;
      case "CommandGetCrossReference" -> Schemas.GET_CROSS_REFERENCE_SCHEMA;
      case "CommandGetXdbcTypeInfo" -> Schemas.GET_TYPE_INFO_SCHEMA;
      case "CommandGetSqlInfo" -> Schemas.GET_SQL_INFO_SCHEMA;
      default -> throw FlightSqlService.createUnsupportedError(command);
    };
  }

  void sendResult(Any command, SqlResultSender sender) {
    Schema schema = getResultSchema(command);
    sender.sendSchema(schema);
    switch (FlightSqlService.getCommandName(command)) {
      case "CommandGetDbSchemas" -> {
        var request = FlightSqlService.unpackCommand(command, FlightSql.CommandGetDbSchemas.class);
        if (selectsSchema(request.getCatalog(), request.getDbSchemaFilterPattern())) {
          sendRows(schema, List.of(Map.of("db_schema_name", SchemaNames.MAIN)), sender);
        }
      }
      case "CommandGetXdbcTypeInfo" ->
          sendRows(
              schema,
              SqlTypeInfo.listTypes(
                  FlightSqlService.unpackCommand(command, FlightSql.CommandGetXdbcTypeInfo.class)),
              sender);
      case "CommandGetTableTypes" ->
          sendRows(schema, List.of(Map.of("table_type", TABLE_TYPE)), sender);
      case "CommandGetTables" ->
          sendRows(
              schema,
              listTables(FlightSqlService.unpackCommand(command, FlightSql.CommandGetTables.class)),
              sender);
      case "CommandGetPrimaryKeys" ->
          sendRows(
              schema,
              listKeyColumns(
                  FlightSqlService.unpackCommand(command, FlightSql.CommandGetPrimaryKeys.class)
                      .getTable()),
              sender);
      case "CommandGetSqlInfo" ->
          sendServerInfo(
              FlightSqlService.unpackCommand(command, FlightSql.CommandGetSqlInfo.class)
                  .getInfoList(),
              sender);
      default -> {}
    }
  }

  /** An empty pattern selects the schema too, as clients send it for a database without any. */
  private static boolean selectsSchema(String catalog, String schemaPattern) {
    return catalog.isEmpty()
        && (schemaPattern.isEmpty() || matchesPattern(SchemaNames.MAIN, schemaPattern));
  }

  private List<Map<String, Object>> listTables(FlightSql.CommandGetTables command) {
    if (!selectsSchema(command.getCatalog(), command.getDbSchemaFilterPattern())
        || (command.getTableTypesCount() > 0
            && !command.getTableTypesList().contains(TABLE_TYPE))) {
      return List.of();
    }
    return tables.listTables().stream()
        .filter(table ->
            !command.hasTableNameFilterPattern()
                || matchesPattern(table.tableName(), command.getTableNameFilterPattern()))
        .sorted(Comparator.comparing(TableState::tableName))
        .map(table ->
            Map.<String, Object>of(
                "db_schema_name",
                SchemaNames.MAIN,
                "table_name",
                table.tableName(),
                "table_type",
                TABLE_TYPE,
                "table_schema",
                command.getIncludeSchema()
                    ? describeColumns(table).serializeAsMessage()
                    : new byte[0]))
        .toList();
  }

  private Schema describeColumns(TableState table) {
    return new Schema(
        tables.openTable(table).getDefinition().schema().columns().stream()
            .map(column -> {
              var metadata =
                  new FlightSqlColumnMetadata.Builder()
                      .schemaName(SchemaNames.MAIN)
                      .tableName(table.tableName())
                      .typeName(QueryParameter.getTypeName(column.type()))
                      .isReadOnly(true);
              if (column.type().kind() == ColumnType.Kind.DECIMAL) {
                metadata.precision(column.type().precision()).scale(column.type().scale());
              }
              var type =
                  new org.apache.arrow.vector.types.pojo.FieldType(
                      column.isNullable(),
                      ArrowTypes.toArrowType(column.type()),
                      null,
                      metadata.build().getMetadataMap());
              return new org.apache.arrow.vector.types.pojo.Field(column.name(), type, null);
            })
            .toList());
  }

  /** Matches a LIKE pattern, with a backslash as its escape, without backtracking. */
  private static boolean matchesPattern(String name, String pattern) {
    int[] characters = name.codePoints().toArray();
    BitSet matchedLengths = new BitSet();
    matchedLengths.set(0);
    for (var symbols = pattern.codePoints().iterator();
        symbols.hasNext() && !matchedLengths.isEmpty(); ) {
      int symbol = symbols.nextInt();
      if (symbol == '%') {
        matchedLengths.set(matchedLengths.nextSetBit(0), characters.length + 1);
        continue;
      }
      int literal = symbol == '\\' && symbols.hasNext() ? symbols.nextInt() : symbol;
      BitSet extended = new BitSet();
      matchedLengths.stream()
          .filter(length ->
              length < characters.length && (symbol == '_' || characters[length] == literal))
          .forEach(length -> extended.set(length + 1));
      matchedLengths = extended;
    }
    return matchedLengths.get(characters.length);
  }

  private List<Map<String, Object>> listKeyColumns(String tableName) {
    List<ColumnDefinition> keyColumns =
        tables.openTable(tableName, null).getDefinition().schema().getKeyColumns();
    return IntStream.range(0, keyColumns.size())
        .mapToObj(index ->
            Map.<String, Object>of(
                "db_schema_name",
                SchemaNames.MAIN,
                "table_name",
                tableName,
                "column_name",
                keyColumns.get(index).name(),
                "key_sequence",
                index + 1))
        .toList();
  }

  private static void sendRows(
      Schema schema, List<Map<String, Object>> rows, SqlResultSender sender) {
    try (var allocator = new RootAllocator();
        VectorSchemaRoot batch = VectorSchemaRoot.create(schema, allocator)) {
      for (FieldVector vector : batch.getFieldVectors()) {
        for (int row = 0; row < rows.size(); row++) {
          switch (rows.get(row).get(vector.getName())) {
            case Integer number -> ((IntVector) vector).setSafe(row, number);
            case Boolean flag -> ((BitVector) vector).setSafe(row, flag ? 1 : 0);
            case String text ->
                ((VariableWidthFieldVector) vector)
                    .setSafe(row, text.getBytes(StandardCharsets.UTF_8));
            case byte[] bytes -> ((VariableWidthFieldVector) vector).setSafe(row, bytes);
            case null, default -> {}
          }
        }
      }
      batch.setRowCount(rows.size());
      sender.sendRows(batch);
    }
  }

  private static void sendServerInfo(List<Integer> codes, SqlResultSender sender) {
    new SqlInfoBuilder()
        .withFlightSqlServerName("Foldlake")
        .withFlightSqlServerVersion(
            Objects.requireNonNullElse(
                SqlMetadata.class.getPackage().getImplementationVersion(), "unknown"))
        .withFlightSqlServerReadOnly(true)
        .withFlightSqlServerSql(true)
        .withFlightSqlServerTransaction(
            FlightSql.SqlSupportedTransaction.SQL_SUPPORTED_TRANSACTION_NONE)
        .withSqlTransactionsSupported(false)
        .withSqlIdentifierQuoteChar("\"")
        .withSqlSearchStringEscape("\\")
        .withSqlExtraNameCharacters("")
        .withSqlCatalogTerm("catalog")
        .withSqlSchemaTerm("schema")
        .withSqlKeywords(new String[] {"QUALIFY", "SUMMARIZE"})
        .send(codes, new BatchForwarder(sender));
  }

  /** Adapts the listener that {@link SqlInfoBuilder} writes its one batch to. */
  private static final class BatchForwarder implements FlightProducer.ServerStreamListener {
    private final SqlResultSender sender;
    private @Nullable VectorSchemaRoot batch;

    BatchForwarder(SqlResultSender sender) {
      this.sender = sender;
    }

    @Override
    public void start(VectorSchemaRoot root, DictionaryProvider dictionaries, IpcOption option) {
      batch = root;
    }

    @Override
    public void putNext() {
      sender.sendRows(requireNonNull(batch));
    }

    @Override
    public void putNext(ArrowBuf metadata) {
      putNext();
    }

    @Override
    public void error(Throwable failure) {
      throw new IllegalStateException("cannot describe the server", failure);
    }

    @Override
    public boolean isReady() {
      return true;
    }

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public void putMetadata(ArrowBuf metadata) {}

    @Override
    public void setOnCancelHandler(Runnable handler) {}

    @Override
    public void completed() {}
  }
}
