package io.foldlake.gateway.filter;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.TableSchema;
import io.foldlake.gateway.call.JsonRequest;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.TableDefinition;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The column names of a request, which are those that the table had at {@code schema_snapshot_id}.
 * They are followed by field id into the schemas of other snapshots.
 */
public final class ColumnBinding {
  public static final String SCHEMA_SNAPSHOT_ID = "schema_snapshot_id";

  /** The schema metadata of a reply that identifies its leading columns, those of the table. */
  public static final String FIELD_IDS = "field_ids";

  private final TableDefinition namingDefinition;
  private final List<JsonNode> conjuncts;

  /** Null selects every column of whatever schema is read. */
  private final @Nullable List<Integer> selectedIndexes;

  public ColumnBinding(TableDefinition namingDefinition, JsonRequest request) {
    this.namingDefinition = namingDefinition;
    this.conjuncts = Objects.requireNonNullElse(request.findArray("filter"), List.of());
    this.selectedIndexes = request.findColumnIndexes("columns", namingDefinition.schema());
  }

  /**
   * Returns {@code latest} with the columns of the request's {@code schema_snapshot_id}, or else of
   * {@code defaultSnapshotId}, or else its own.
   */
  public static TableDefinition findNamingDefinition(
      TableHandle table,
      TableDefinition latest,
      JsonRequest request,
      @Nullable Long defaultSnapshotId) {
    Long snapshotId = request.findSnapshotId(SCHEMA_SNAPSHOT_ID);
    if (snapshotId == null) {
      return defaultSnapshotId == null ? latest : latest.revertColumnsTo(defaultSnapshotId);
    }
    if (snapshotId <= latest.history().snapshotId()) {
      return latest.revertColumnsTo(snapshotId);
    }
    Snapshot head = table.readHead().snapshot();
    if (snapshotId > head.getSnapshotId()) {
      throw new FoldlakeException(
          ErrorCode.SNAPSHOT_NOT_FOUND,
          "table=%s schema_snapshot_id=%d is after the latest snapshot_id=%d"
              .formatted(table.getTableName(), snapshotId, head.getSnapshotId()));
    }
    return head.getDefinition().revertColumnsTo(snapshotId);
  }

  /** Returns the value of {@link #FIELD_IDS}. */
  public static String formatFieldIds(List<ColumnDefinition> columns) {
    return columns.stream()
        .map(column -> Integer.toString(column.fieldId()))
        .collect(Collectors.joining(","));
  }

  /** Returns the indexes of the selected columns in {@code schema}. Throws SCHEMA_CHANGED. */
  public List<Integer> selectIndexes(TableSchema schema) {
    return selectedIndexes == null
        ? IntStream.range(0, schema.columns().size()).boxed().toList()
        : selectedIndexes.stream().map(index -> followColumn(index, schema)).toList();
  }

  public List<ColumnDefinition> selectColumns(TableSchema schema) {
    return selectIndexes(schema).stream().map(schema.columns()::get).toList();
  }

  /** Returns the request's {@code filter} on the columns of {@code schema}. */
  public List<ColumnFilter> parseFilters(TableSchema schema) {
    return FilterParser.parseFilters(name -> getColumn(name, schema), conjuncts);
  }

  /** Returns the request's conjuncts as JSON. */
  public String formatFilters() {
    return conjuncts.toString();
  }

  /** Returns what the column that the request calls {@code name} is in {@code schema}. */
  public ColumnDefinition getColumn(String name, TableSchema schema) {
    return schema
        .columns()
        .get(followColumn(namingDefinition.schema().getColumnIndex(name), schema));
  }

  private int followColumn(int namedIndex, TableSchema schema) {
    ColumnDefinition named = namingDefinition.schema().columns().get(namedIndex);
    int index = schema.findFieldIndex(named.fieldId());
    if (index < 0) {
      throw new FoldlakeException(
          ErrorCode.SCHEMA_CHANGED,
          "column=%s of schema_snapshot_id=%d is not in the snapshot that is read; remove it from the request"
              .formatted(named.name(), namingDefinition.getSchemaSnapshotId()));
    }
    return index;
  }
}
