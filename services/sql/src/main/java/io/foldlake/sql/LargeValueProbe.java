package io.foldlake.sql;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.ColumnFilter.Operator;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.parquet.DataFile;
import io.foldlake.sql.QueryCatalog.BoundTable;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.Slice;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds from page statistics whether the tables of a query hold numbers that a double does not
 * identify.
 */
final class LargeValueProbe {
  private record FileColumn(String fileName, ColumnDefinition column) {}

  private record TableColumn(String tableName, ColumnDefinition column) {}

  /** Files are immutable, and a client can prepare a statement for each lookup. */
  private static final Cache<FileColumn, Boolean> FILE_RESULTS =
      Caffeine.newBuilder().maximumSize(20_000).executor(Runnable::run).build();

  private final QueryCatalog catalog;
  private final Map<TableColumn, Boolean> tableResults = new HashMap<>();

  LargeValueProbe(QueryCatalog catalog) {
    this.catalog = catalog;
  }

  boolean hasLargeValues(List<String> columnNames) {
    return findColumns(columnNames).stream()
        .filter(candidate -> ParameterDeclaration.exceedsDouble(candidate.column().type()))
        .anyMatch(candidate -> tableResults.computeIfAbsent(candidate, this::probeTable));
  }

  boolean hasDecimalColumn(List<String> columnNames) {
    return findColumns(columnNames).stream()
        .anyMatch(candidate -> candidate.column().type().kind() == ColumnType.Kind.DECIMAL);
  }

  /** Returns the columns of {@code columnNames}, or all columns if those names are aliases. */
  private List<TableColumn> findColumns(List<String> columnNames) {
    if (columnNames.isEmpty()) {
      return List.of();
    }
    List<TableColumn> columns =
        catalog.getReferencedTableNames().stream()
            .flatMap(tableName ->
                catalog
                    .resolveTable(tableName)
                    .snapshot()
                    .getDefinition()
                    .schema()
                    .columns()
                    .stream()
                    .map(column -> new TableColumn(tableName, column)))
            .toList();
    List<TableColumn> namedColumns =
        columns.stream()
            .filter(candidate ->
                columnNames.stream().anyMatch(candidate.column().name()::equalsIgnoreCase))
            .toList();
    return namedColumns.isEmpty() ? columns : namedColumns;
  }

  private boolean probeTable(TableColumn target) {
    BoundTable table = catalog.resolveTable(target.tableName());
    return table.snapshot().getBuckets().stream()
        .flatMap(bucket -> bucket.runs().stream())
        .flatMap(run -> run.slices().stream())
        .map(Slice::file)
        .anyMatch(file -> probeFile(table, file, target.column()));
  }

  private boolean probeFile(BoundTable table, ObjectRef file, ColumnDefinition column) {
    var key = new FileColumn(file.getName(table.state().tableId()), column);
    Boolean result = FILE_RESULTS.getIfPresent(key);
    if (result == null) {
      DataFile data =
          catalog.openSnapshot(table.handle(), table.state().headSnapshotId()).openDataFile(file);
      BigDecimal limit = ParameterDeclaration.getExactLimit(column.type());
      result =
          canMatch(data, column, Operator.GREATER_OR_EQUAL, limit)
              || canMatch(data, column, Operator.LESS_OR_EQUAL, limit.negate());
      FILE_RESULTS.put(key, result);
    }
    return result;
  }

  private static boolean canMatch(
      DataFile data, ColumnDefinition column, Operator operator, BigDecimal bound) {
    ColumnType type = column.type();
    Object operand =
        type.kind() == ColumnType.Kind.DECIMAL
            ? bound.setScale(type.scale())
            : (Object) bound.longValueExact();
    var filter =
        new ColumnFilter(column, operator, ColumnValues.buildColumn(type, List.of(operand)));
    return !data.pruneRows(List.of(filter), 0, data.getRowCount()).isEmpty();
  }
}
