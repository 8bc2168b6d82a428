package io.foldlake.sql;

import static io.foldlake.sql.DuckDb.callFunction;
import static io.foldlake.sql.DuckDb.createCallback;
import static io.foldlake.sql.DuckDb.createGuardedCallback;
import static io.foldlake.sql.DuckDb.createHandle;
import static io.foldlake.sql.DuckDb.getLong;
import static java.util.Objects.requireNonNull;

import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.ColumnType;
import io.foldlake.sql.DuckDb.Handle;
import io.foldlake.table.scan.ScanOutput;
import io.foldlake.table.scan.ScanOutput.Function;
import io.foldlake.table.scan.ScanPlan;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The callbacks through which DuckDB resolves table names and runs the {@link TableFunction}s.
 * Planning calls them on the query's thread, and execution on any.
 */
final class TableCallbacks {
  // Values of DUCKDB_V2_ORDER_PRESERVATION and DUCKDB_V2_FUNCTION_PARAMETER_KIND.
  private static final int NO_ORDER = 0;
  private static final int INSERTION_ORDER = 1;
  private static final int POSITIONAL_PARAMETER = 0;

  /** The Java objects that DuckDB owns, by the id that it holds in place of a pointer. */
  private static final Map<Long, Object> OBJECTS = new ConcurrentHashMap<>();

  private static final ProcessMessage.Scan NO_SCAN = new ProcessMessage.Scan(0, 0);
  private static final AtomicLong LAST_OBJECT_ID = new AtomicLong();
  private static final long RELEASE_OBJECT = createCallback(1, TableCallbacks::releaseObject);
  private static final long RESOLVE_NAME = createGuardedCallback(3, TableCallbacks::resolveName);
  private static final Map<String, Long> FUNCTION_CALLBACKS =
      Map.of(
          "bind", createGuardedCallback(4, TableCallbacks::bindCall),
          "filter_pushdown", createGuardedCallback(3, TableCallbacks::collectFilters),
          "init_global", createGuardedCallback(3, TableCallbacks::startScan),
          "init_local", createGuardedCallback(3, TableCallbacks::createCursor),
          "exec", createGuardedCallback(3, TableCallbacks::writeChunk));

  /** A reference to a table function in a plan. */
  private record BoundCall(
      Execution execution,
      ProcessMessage.Source source,
      @Nullable Reduction reduction,
      List<ColumnFilter> filters) {
    ScanPlan createPlan(List<Integer> columnIndexes) {
      return reduction != null
          ? reduction.createPlan(columnIndexes, filters)
          : new ScanPlan(
              columnIndexes.stream().map(index -> new ScanOutput(Function.VALUE, index)).toList(),
              filters,
              false,
              null);
    }
  }

  /** A registered name. */
  private record Variant(TableFunction function, boolean isReducing) {
    String getSqlName() {
      return isReducing ? function.getReducingName() : function.getSqlName();
    }

    List<ColumnType> getParameterTypes() {
      return Stream.concat(
              function.getParameterTypes().stream(),
              isReducing ? Stream.of(SqlTypes.BIGINT) : Stream.empty())
          .toList();
    }
  }

  /** One execution of a {@link BoundCall}. */
  private record ScanState(
      Execution execution, long scanId, int columnCount, AtomicInteger cursorCount) {}

  private TableCallbacks() {}

  /** Registers the functions for all connections of an instance. */
  static void registerFunctions(long connection) {
    long factory = getLong("connection_get_factory", connection);
    for (TableFunction function : TableFunction.values()) {
      registerFunction(connection, factory, new Variant(function, false));
      if (function.readsSnapshot()) {
        registerFunction(connection, factory, new Variant(function, true));
      }
    }
  }

  /**
   * Makes {@code connection} resolve table names. DuckDB tries a connection's callback before its
   * own, which take a name such as {@code sales.csv} for a file.
   */
  static void registerNameResolution(long connection) {
    long factory = getLong("connection_get_factory", connection);
    try (Handle scan = createHandle("replacement_scan", "replacement_scan_create", factory)) {
      callFunction("replacement_scan_set_callback", scan.address(), RESOLVE_NAME);
      callFunction("connection_register_replacement_scan", connection, scan.address());
    }
  }

  private static void registerFunction(long connection, long factory, Variant variant) {
    try (Arena arena = Arena.ofConfined();
        Handle builder = createHandle("table_function", "table_function_create", factory)) {
      callFunction(
          "table_function_set_name",
          builder.address(),
          DuckDb.allocateViews(arena, variant.getSqlName()));
      long signature = getLong("table_function_get_signature", builder.address());
      List<ColumnType> types = variant.getParameterTypes();
      for (int index = 0; index < types.size(); index++) {
        long type =
            variant.function().isPosition(index)
                ? PositionArgument.createParameterType(factory)
                : DuckDb.getType(factory, SqlTypes.getTypeName(types.get(index)));
        callFunction(
            "function_signature_add_parameter",
            signature,
            DuckDb.allocateViews(arena, "argument_" + (index + 1)),
            type,
            0,
            POSITIONAL_PARAMETER);
      }
      transferObject("table_function_set_user_data", builder.address(), variant);
      callFunction("table_function_set_projection_pushdown", builder.address(), 1);
      FUNCTION_CALLBACKS.forEach((name, callback) ->
          callFunction("table_function_set_" + name + "_callback", builder.address(), callback));
      callFunction("connection_register_table_function", connection, builder.address());
    }
  }

  private static void transferObject(String setter, long owner, Object object) {
    long objectId = LAST_OBJECT_ID.incrementAndGet();
    try (Arena arena = Arena.ofConfined()) {
      callFunction(
          setter,
          owner,
          arena.allocateFrom(ValueLayout.JAVA_LONG, objectId, RELEASE_OBJECT, 0).address());
    }
    OBJECTS.put(objectId, object);
  }

  private static <T> T getObject(Class<T> type, String getter, long owner) {
    return type.cast(requireNonNull(OBJECTS.get(getLong(getter, owner))));
  }

  /** Replaces a name that DuckDB's catalog lacks with a call of a table function. */
  private static void resolveName(long[] arguments) {
    long info = arguments[0];
    try (Arena arena = Arena.ofConfined();
        Handle name = createHandle("qname", "replacement_scan_get_name", info)) {
      long partCount = getLong("qname_get_part_count", name.address());
      String schemaName =
          partCount == 1
              ? SchemaNames.MAIN
              : SyntaxTrees.foldCase(DuckDb.getString("qname_get_part", name.address(), 0));
      if (partCount > 2
          || !List.of(SchemaNames.MAIN, SchemaNames.INFORMATION).contains(schemaName)) {
        return;
      }
      TableFunction reader =
          schemaName.equals(SchemaNames.MAIN)
              ? TableFunction.READ_TABLE
              : TableFunction.INFORMATION_SCHEMA;
      String tableName = DuckDb.getString("qname_get_part", name.address(), partCount - 1);
      if (tableName.contains("/")) {
        throw FoldlakeException.invalidArgument(
            "name=%s is a path, and a query cannot read files", tableName);
      }
      try (Handle function =
              createHandle(
                  "qname", "qname_create", DuckDb.allocateViews(arena, reader.getSqlName()), 1);
          Handle argument =
              DuckDb.createValue(
                  getLong("context_get_factory", arguments[1]), "VARCHAR", tableName)) {
        callFunction("replacement_scan_set_function_name", info, function.address());
        callFunction("replacement_scan_add_argument", info, argument.address());
      }
    }
  }

  private static void bindCall(long[] arguments) {
    long callInfo = arguments[0];
    long tableInfo = arguments[1];
    Variant variant = getObject(Variant.class, "function_bind_get_user_data", callInfo);
    List<@Nullable String> values = new ArrayList<>();
    for (ColumnType type : variant.getParameterTypes()) {
      try (Handle value =
          createHandle("value", "function_bind_get_arg_value", callInfo, values.size())) {
        values.add(
            variant.function().isPosition(values.size())
                ? PositionArgument.encodeValue(
                    getLong("context_get_factory", arguments[2]), value.address())
                : Objects.toString(SqlTypes.readValue(type, value.address()), null));
      }
    }
    Execution execution = Execution.getCurrentExecution();
    Reduction reduction =
        variant.isReducing()
            ? execution.getReduction(Integer.parseInt(requireNonNull(values.removeLast())))
            : null;
    ProcessMessage.Source source =
        execution.callStep(() ->
            execution.callNode(
                new ProcessMessage.Bind(execution.getQueryId(), variant.function(), values),
                ProcessMessage.Source.class));
    // This is no step: its failure rejects only the rewritten statement.
    List<ColumnDefinition> columns =
        reduction == null ? source.columns() : reduction.extendColumns(source.columns());
    execution.runStep(() -> {
      declareColumns(tableInfo, getLong("context_get_factory", arguments[2]), columns);
      callFunction("table_function_bind_set_cardinality", tableInfo, source.estimatedRowCount(), 0);
      callFunction(
          "table_function_bind_set_order_preservation",
          tableInfo,
          source.isOrdered() ? INSERTION_ORDER : NO_ORDER);
      transferObject(
          "function_bind_set_bind_data",
          callInfo,
          new BoundCall(execution, source, reduction, new ArrayList<>()));
    });
  }

  /** SQL names ignore case, so a column whose name repeats an earlier one gets a suffix. */
  private static void declareColumns(long tableInfo, long factory, List<ColumnDefinition> columns) {
    Set<String> originalNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    columns.forEach(column -> originalNames.add(column.name()));
    Set<String> declaredNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

    try (Arena arena = Arena.ofConfined()) {
      for (ColumnDefinition column : columns) {
        String name = column.name();
        for (int suffix = 1;
            declaredNames.contains(name) || (suffix > 1 && originalNames.contains(name));
            suffix++) {
          name = column.name() + "_" + suffix;
        }
        if (!name.equals(column.name())
            && Execution.getCurrentExecution().hasIdentifier(column.name())) {
          throw FoldlakeException.invalidArgument(
              "column=%s differs from an earlier column only in case, which SQL ignores; name it %s",
              column.name(), name);
        }
        declaredNames.add(name);
        long type = DuckDb.getType(factory, SqlTypes.getTypeName(column.type()));
        callFunction(
            "table_function_bind_add_result_column",
            tableInfo,
            DuckDb.allocateViews(arena, name),
            type);
      }
    }
  }

  private static void collectFilters(long[] arguments) {
    BoundCall call =
        getObject(BoundCall.class, "table_function_filter_pushdown_get_bind_data", arguments[0]);
    call.filters()
        .addAll(
            new FilterTranslator(arguments[0], call.source(), call.reduction())
                .translatePredicates());
  }

  private static void startScan(long[] arguments) {
    long info = arguments[0];
    BoundCall call = getObject(BoundCall.class, "table_function_init_global_get_bind_data", info);
    List<Integer> columnIndexes =
        LongStream.range(0, getLong("table_function_init_global_get_column_count", info))
            .mapToObj(index ->
                Math.toIntExact(
                    getLong("table_function_init_global_get_column_index", info, index)))
            .toList();
    Execution execution = call.execution();
    var request =
        new ProcessMessage.OpenScan(
            execution.getQueryId(), call.source().sourceIndex(), call.createPlan(columnIndexes));
    execution.runStep(() -> {
      ProcessMessage.Scan scan =
          execution.isSchemaOnly()
              ? NO_SCAN
              : execution.callNode(request, ProcessMessage.Scan.class);
      callFunction(
          "table_function_init_global_set_max_threads", info, Math.max(1, scan.splitCount()));
      transferObject(
          "table_function_init_global_set_global_state",
          info,
          new ScanState(execution, scan.scanId(), columnIndexes.size(), new AtomicInteger()));
    });
  }

  private static void createCursor(long[] arguments) {
    ScanState scan =
        getObject(ScanState.class, "table_function_init_local_get_global_state", arguments[0]);
    var request =
        new ProcessMessage.ReadRows(
            scan.execution().getQueryId(), scan.scanId(), scan.cursorCount().getAndIncrement());
    transferObject(
        "table_function_init_local_set_local_state",
        arguments[0],
        new ChunkReader(scan.execution(), request, scan.columnCount()));
  }

  private static void writeChunk(long[] arguments) {
    ChunkReader reader =
        getObject(ChunkReader.class, "table_function_exec_get_local_state", arguments[0]);
    reader
        .getExecution()
        .runStep(
            () -> reader.writeChunk(getLong("table_function_exec_get_output_chunk", arguments[0])));
  }

  private static void releaseObject(long[] arguments) {
    try {
      Object object = OBJECTS.remove(arguments[0]);
      if (object instanceof ChunkReader reader) {
        reader.close();
      } else if (object instanceof ScanState scan && !scan.execution().isSchemaOnly()) {
        scan.execution().closeScan(scan.scanId());
      }
    } catch (UncheckedIOException _) {
      // The node has ended, so this process is about to.
    }
  }
}
