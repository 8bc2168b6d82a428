package io.foldlake.flink;

import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import io.foldlake.client.TableDescription;
import io.foldlake.flink.rows.TypeMapping;
import io.foldlake.flink.sink.FoldlakeTableSink;
import io.foldlake.flink.sink.SinkOptions;
import io.foldlake.flink.source.FoldlakeTableSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.catalog.UniqueConstraint;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.lookup.LookupOptions;
import org.apache.flink.table.factories.DynamicTableSinkFactory;
import org.apache.flink.table.factories.DynamicTableSourceFactory;
import org.apache.flink.table.factories.FactoryUtil;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.RowType;

/** Creates the sources and sinks of {@code 'connector' = 'foldlake'}. */
public final class FoldlakeTableFactory
    implements DynamicTableSourceFactory, DynamicTableSinkFactory {
  private record ResolvedTable(
      TableReference reference, TableDescription description, ReadableConfig options) {}

  @Override
  public String factoryIdentifier() {
    return ConnectorOptions.IDENTIFIER;
  }

  @Override
  public Set<ConfigOption<?>> requiredOptions() {
    return Set.of(ConnectorOptions.ENDPOINT, ConnectorOptions.TABLE);
  }

  @Override
  public Set<ConfigOption<?>> optionalOptions() {
    Set<ConfigOption<?>> options = new HashSet<>(ConnectorOptions.CONNECTION_OPTIONS);
    options.addAll(
        List.of(
            ConnectorOptions.SCAN_MODE,
            ConnectorOptions.SCAN_SNAPSHOT_ID,
            ConnectorOptions.SCAN_TABLE_ID,
            ConnectorOptions.SCAN_STOP_SNAPSHOT_ID,
            ConnectorOptions.SCAN_CONSUMER,
            ConnectorOptions.SCAN_SKIP_UNCHANGED_UPDATES,
            ConnectorOptions.SINK_ALLOW_EMPTY_AGGREGATE,
            ConnectorOptions.SINK_ALLOW_LATE_CHANGES,
            ConnectorOptions.SINK_ALLOW_REPLAY,
            ConnectorOptions.SINK_BEFORE_IMAGES,
            ConnectorOptions.SINK_DISJOINT_KEYS,
            LookupOptions.CACHE_TYPE,
            LookupOptions.PARTIAL_CACHE_MAX_ROWS,
            LookupOptions.PARTIAL_CACHE_EXPIRE_AFTER_ACCESS,
            LookupOptions.PARTIAL_CACHE_EXPIRE_AFTER_WRITE,
            LookupOptions.PARTIAL_CACHE_CACHE_MISSING_KEY));
    return options;
  }

  @Override
  public DynamicTableSource createDynamicTableSource(Context context) {
    ResolvedTable table = resolveTable(context);
    if (table.options().getOptional(FactoryUtil.WATERMARK_ALIGNMENT_GROUP).isPresent()) {
      throw new ValidationException(
          "The source of table=%s cannot align its watermarks; remove scan.watermark.alignment.*"
              .formatted(table.reference().name()));
    }
    return new FoldlakeTableSource(
        table.reference(),
        table.description(),
        getRowType(context),
        table.options(),
        context.getConfiguration());
  }

  @Override
  public DynamicTableSink createDynamicTableSink(Context context) {
    ResolvedTable table = resolveTable(context);
    return new FoldlakeTableSink(
        table.reference(),
        table.description(),
        getRowType(context),
        context.getCatalogTable().getResolvedSchema().getColumnNames(),
        SinkOptions.parseOptions(table.options()));
  }

  private static RowType getRowType(Context context) {
    return (RowType) context.getPhysicalRowDataType().getLogicalType();
  }

  private ResolvedTable resolveTable(Context context) {
    FactoryUtil.TableFactoryHelper helper = FactoryUtil.createTableFactoryHelper(this, context);
    ReadableConfig options = helper.getOptions();
    FactoryUtil.validateFactoryOptions(this, options);
    ConnectionSettings connection = ConnectionSettings.parseOptions(options);
    try (FoldlakeClient client = connection.connectClient()) {
      Table table = client.openTable(options.get(ConnectorOptions.TABLE));
      TableDescription description = table.describeTable();
      checkOptions(helper, context.getCatalogTable().getOptions(), description);
      Schema schema = table.getSchema(description.snapshotId());
      checkDeclaration(context, description, schema);
      return new ResolvedTable(
          new TableReference(
              connection, table.getName(), table.getTableId(), description.snapshotId()),
          description,
          options);
    }
  }

  /**
   * The catalog lists the table's own options too, for SHOW CREATE TABLE. A job cannot set them.
   */
  private static void checkOptions(
      FactoryUtil.TableFactoryHelper helper, Map<String, String> options, TableDescription table) {
    Map<String, String> tableOptions = new HashMap<>(table.options());
    tableOptions.put(ConnectorOptions.BUCKET_COUNT, Integer.toString(table.bucketCount()));
    helper.validateExcept(tableOptions.keySet().toArray(String[]::new));
    tableOptions.forEach((name, value) -> {
      if (!options.getOrDefault(name, value).equals(value)) {
        throw new ValidationException(
            "table=%s has %s=%s, not %s; only ALTER TABLE changes a table's options"
                .formatted(table.table(), name, value, options.get(name)));
      }
    });
  }

  /** Checks a declaration, which outside the catalog is the user's, against the table. */
  private static void checkDeclaration(Context context, TableDescription table, Schema schema) {
    List<String> declaredKey =
        context
            .getCatalogTable()
            .getResolvedSchema()
            .getPrimaryKey()
            .map(UniqueConstraint::getColumns)
            .orElse(List.of());
    if (!Set.copyOf(declaredKey).equals(Set.copyOf(table.primaryKey()))) {
      throw new ValidationException(
          "table=%s has primary_key=%s, but is declared with primary_key=%s"
              .formatted(table.table(), table.primaryKey(), declaredKey));
    }
    List<String> columns = schema.getFields().stream().map(Field::getName).toList();
    for (RowType.RowField declared : getRowType(context).getFields()) {
      if (!columns.contains(declared.getName())) {
        throw new ValidationException(
            "table=%s has no column=%s; columns=%s"
                .formatted(table.table(), declared.getName(), columns));
      }
      LogicalType expected =
          TypeMapping.toFlinkType(schema.findField(declared.getName())).getLogicalType();
      if (!expected.equals(declared.getType())) {
        throw new ValidationException(
            "table=%s column=%s has type=%s, but is declared with type=%s"
                .formatted(table.table(), declared.getName(), expected, declared.getType()));
      }
    }
  }
}
