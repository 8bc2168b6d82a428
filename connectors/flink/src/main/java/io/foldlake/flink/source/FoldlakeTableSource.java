package io.foldlake.flink.source;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;

import io.foldlake.client.TableDescription;
import io.foldlake.client.TableDescription.ColumnDescription;
import io.foldlake.common.ChangelogPosition;
import io.foldlake.flink.ConnectorOptions.ScanMode;
import io.foldlake.flink.SerializedFields;
import io.foldlake.flink.TableReference;
import io.foldlake.flink.lookup.KeyLookupFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.RuntimeExecutionMode;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.configuration.ExecutionOptions;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.LookupTableSource;
import org.apache.flink.table.connector.source.ScanTableSource;
import org.apache.flink.table.connector.source.SourceProvider;
import org.apache.flink.table.connector.source.abilities.SupportsFilterPushDown;
import org.apache.flink.table.connector.source.abilities.SupportsProjectionPushDown;
import org.apache.flink.table.connector.source.abilities.SupportsWatermarkPushDown;
import org.apache.flink.table.connector.source.lookup.AsyncLookupFunctionProvider;
import org.apache.flink.table.connector.source.lookup.LookupOptions;
import org.apache.flink.table.connector.source.lookup.PartialCachingAsyncLookupProvider;
import org.apache.flink.table.connector.source.lookup.cache.DefaultLookupCache;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.expressions.ResolvedExpression;
import org.apache.flink.table.types.DataType;
import org.apache.flink.table.types.logical.RowType;
import org.jspecify.annotations.Nullable;

/** A table as the planner reads it: by scans, as a changelog, or by lookups. */
public final class FoldlakeTableSource
    implements ScanTableSource,
        LookupTableSource,
        SupportsProjectionPushDown,
        SupportsFilterPushDown,
        SupportsWatermarkPushDown {
  /** The protocol's limit. */
  private static final int MAX_FILTER_COUNT = 1024;

  private final TableReference table;
  private final TableDescription description;
  private final ReadableConfig options;
  private final ReadableConfig jobConfiguration;
  private final ScanSettings settings;
  private RowType rowType;
  private List<ColumnFilter> filters = List.of();
  private @Nullable WatermarkStrategy<RowData> watermarkStrategy;

  public FoldlakeTableSource(
      TableReference table,
      TableDescription description,
      RowType rowType,
      ReadableConfig options,
      ReadableConfig jobConfiguration) {
    this.table = table;
    this.description = description;
    this.rowType = rowType;
    this.options = options;
    this.jobConfiguration = jobConfiguration;
    settings =
        ScanSettings.parseOptions(
            options,
            jobConfiguration.get(ExecutionOptions.RUNTIME_MODE) == RuntimeExecutionMode.BATCH);
    if (settings.tableId() != null
        || (settings.snapshotId() != null && settings.mode() != ScanMode.CHANGES)) {
      checkSnapshotId(requireNonNullElse(settings.snapshotId(), description.snapshotId()));
    }
  }

  /** Refuses a {@code snapshotId} that another table of the same name can have issued. */
  private void checkSnapshotId(@Nullable Long snapshotId) {
    if (snapshotId != null) {
      new ChangelogPosition(settings.tableId(), snapshotId)
          .checkTable(table.name(), table.tableId(), description.maxDroppedSnapshotId());
    }
  }

  @Override
  public ChangelogMode getChangelogMode() {
    return settings.isBatch() ? ChangelogMode.insertOnly() : ChangelogMode.all();
  }

  @Override
  public ScanRuntimeProvider getScanRuntimeProvider(ScanContext context) {
    checkSnapshotId(settings.stopSnapshotId());
    // The rows that a filter rejects advance the watermark too.
    List<ColumnFilter> serverFilters = watermarkStrategy == null ? filters : List.of();
    Map<String, Integer> fieldIds =
        description.columns().stream()
            .filter(column -> rowType.getFieldNames().contains(column.name()))
            .collect(toMap(ColumnDescription::name, ColumnDescription::fieldId));
    FoldlakeSource source =
        new FoldlakeSource(
            table,
            description.bucketCount(),
            rowType,
            fieldIds,
            serverFilters,
            watermarkStrategy,
            watermarkStrategy != null
                && !SerializedFields.findValues(watermarkStrategy, "idlenessTimeout").isEmpty(),
            settings,
            settings.startsAtSubmission()
                ? new SubmissionSnapshot(table, settings.isBatch())
                : null);
    return SourceProvider.of(source.hasIdleTimeout() ? new SingleReaderSource(source) : source);
  }

  @Override
  public void applyWatermark(WatermarkStrategy<RowData> strategy) {
    watermarkStrategy = strategy;
  }

  @Override
  public LookupRuntimeProvider getLookupRuntimeProvider(LookupContext context) {
    // A lookup reads scan.snapshot-id under every scan.mode, also after a restore.
    checkSnapshotId(settings.snapshotId());
    KeyLookupFunction function =
        new KeyLookupFunction(
            table, description.primaryKey(), rowType, context.getKeys(), settings.snapshotId());
    return switch (options.get(LookupOptions.CACHE_TYPE)) {
      case NONE -> AsyncLookupFunctionProvider.of(function);
      case PARTIAL ->
          PartialCachingAsyncLookupProvider.of(function, DefaultLookupCache.fromConfig(options));
      case FULL -> throw new ValidationException("lookup.cache=FULL is not supported; use PARTIAL");
    };
  }

  @Override
  public boolean supportsNestedProjection() {
    return false;
  }

  @Override
  public void applyProjection(int[][] projectedFields, DataType producedDataType) {
    rowType = (RowType) producedDataType.getLogicalType();
  }

  /** Flink keeps every predicate, because lookups do not filter. */
  @Override
  public Result applyFilters(List<ResolvedExpression> predicates) {
    List<ResolvedExpression> accepted = new ArrayList<>();
    List<ColumnFilter> translated = new ArrayList<>();
    for (ResolvedExpression predicate : predicates) {
      ColumnFilter filter = ColumnFilter.translatePredicate(predicate).orElse(null);
      if (filter != null && translated.size() < MAX_FILTER_COUNT) {
        accepted.add(predicate);
        translated.add(filter);
      }
    }
    filters = List.copyOf(translated);
    return Result.of(accepted, predicates);
  }

  @Override
  public DynamicTableSource copy() {
    FoldlakeTableSource copy =
        new FoldlakeTableSource(table, description, rowType, options, jobConfiguration);
    copy.filters = filters;
    copy.watermarkStrategy = watermarkStrategy;
    return copy;
  }

  @Override
  public String asSummaryString() {
    return "Foldlake(" + table.name() + ")";
  }
}
