package io.foldlake.flink.sink;

import io.foldlake.flink.SerializedFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.transformations.TransformationWithLineage;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.catalog.CatalogBaseTable;
import org.apache.flink.table.catalog.CatalogTable;
import org.apache.flink.table.catalog.Column;
import org.apache.flink.table.catalog.ObjectIdentifier;
import org.apache.flink.table.catalog.ResolvedCatalogTable;
import org.apache.flink.table.catalog.ResolvedSchema;
import org.apache.flink.table.catalog.UniqueConstraint;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.ScanTableSource;
import org.apache.flink.table.factories.FactoryUtil;
import org.apache.flink.table.types.DataType;
import org.apache.flink.types.RowKind;

/**
 * Finds out whether another connector's source omits before-images. A plan does not show that, but
 * the source's lineage has its table, from which the connector creates the source again.
 */
final class UpsertSources {
  /** The planner's classes are not on a connector's class path. */
  private static final String DATASET_CLASS =
      "org.apache.flink.table.planner.lineage.TableLineageDatasetImpl";

  private UpsertSources() {}

  static boolean isUpsertSource(PlanNode source) {
    return source.listTransformations().stream()
        .anyMatch(step ->
            step instanceof TransformationWithLineage<?> traced
                && traced.getLineageVertex() != null
                && traced.getLineageVertex().datasets().stream()
                    .filter(dataset -> dataset.getClass().getName().equals(DATASET_CLASS))
                    .anyMatch(dataset ->
                        isUpsertTable(SerializedFields.getValue(dataset, "catalogBaseTable"))));
  }

  private static boolean isUpsertTable(CatalogBaseTable table) {
    Schema schema = table.getUnresolvedSchema();
    if (schema.getPrimaryKey().isEmpty()
        || table.getOptions().getOrDefault("connector", "foldlake").equals("foldlake")) {
      return false;
    }
    List<Column> columns = new ArrayList<>();
    for (Schema.UnresolvedColumn column : schema.getColumns()) {
      if (column instanceof Schema.UnresolvedPhysicalColumn physical
          && physical.getDataType() instanceof DataType type) {
        columns.add(Column.physical(column.getName(), type));
      }
    }
    var key = UniqueConstraint.primaryKey("key", schema.getPrimaryKey().get().getColumnNames());
    DynamicTableSource source;
    try {
      source =
          FactoryUtil.createDynamicTableSource(
              null,
              ObjectIdentifier.of("catalog", "database", "source"),
              new ResolvedCatalogTable(
                  (CatalogTable) table, new ResolvedSchema(columns, List.of(), key)),
              Map.of(),
              new Configuration(),
              UpsertSources.class.getClassLoader(),
              /* isTemporary= */ true);
    } catch (ValidationException e) {
      // The connector needs its catalog or the options of a hint, so its changelog mode is unknown.
      return false;
    }
    return source instanceof ScanTableSource scan
        && scan.getChangelogMode().contains(RowKind.UPDATE_AFTER)
        && !scan.getChangelogMode().contains(RowKind.UPDATE_BEFORE);
  }
}
