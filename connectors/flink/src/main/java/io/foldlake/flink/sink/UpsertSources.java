package io.foldlake.flink.sink;

import io.foldlake.flink.SerializedFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.transformations.TransformationWithLineage;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.catalog.Catalog;
import org.apache.flink.table.catalog.CatalogBaseTable;
import org.apache.flink.table.catalog.CatalogTable;
import org.apache.flink.table.catalog.Column;
import org.apache.flink.table.catalog.ObjectIdentifier;
import org.apache.flink.table.catalog.ObjectPath;
import org.apache.flink.table.catalog.ResolvedCatalogTable;
import org.apache.flink.table.catalog.ResolvedSchema;
import org.apache.flink.table.catalog.UniqueConstraint;
import org.apache.flink.table.catalog.listener.CatalogContext;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.ScanTableSource;
import org.apache.flink.table.factories.DynamicTableSourceFactory;
import org.apache.flink.table.factories.FactoryUtil;
import org.apache.flink.table.types.DataType;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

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
                    .anyMatch(UpsertSources::isUpsertDataset));
  }

  private static boolean isUpsertDataset(Object dataset) {
    CatalogBaseTable baseTable = SerializedFields.getValue(dataset, "catalogBaseTable");
    if (!(baseTable instanceof CatalogTable table)
        || table.getUnresolvedSchema().getPrimaryKey().isEmpty()
        || "foldlake".equals(table.getOptions().get("connector"))) {
      return false;
    }
    CatalogContext context = SerializedFields.getValue(dataset, "catalogContext");
    @Nullable ObjectPath path = SerializedFields.getValue(dataset, "objectPath");
    @Nullable Catalog catalog = SerializedFields.getValue(context, "val$catalog");
    DynamicTableSourceFactory catalogFactory =
        catalog != null
                && catalog.getFactory().orElse(null) instanceof DynamicTableSourceFactory factory
            ? factory
            : null;
    // An anonymous table has no path.
    ObjectIdentifier identifier =
        path == null
            ? ObjectIdentifier.of("catalog", "database", "source")
            : ObjectIdentifier.of(
                context.getCatalogName(), path.getDatabaseName(), path.getObjectName());
    return findChangelogMode(catalogFactory, identifier, table)
        .filter(
            mode -> mode.contains(RowKind.UPDATE_AFTER) && !mode.contains(RowKind.UPDATE_BEFORE))
        .isPresent();
  }

  /** Returns an empty result if the connector cannot create a source from {@code table} alone. */
  private static Optional<ChangelogMode> findChangelogMode(
      @Nullable DynamicTableSourceFactory catalogFactory,
      ObjectIdentifier identifier,
      CatalogTable table) {
    Schema schema = table.getUnresolvedSchema();
    List<Column> columns = new ArrayList<>();
    for (Schema.UnresolvedColumn column : schema.getColumns()) {
      if (column instanceof Schema.UnresolvedPhysicalColumn physical
          && physical.getDataType() instanceof DataType type) {
        columns.add(Column.physical(column.getName(), type));
      }
    }
    var key =
        UniqueConstraint.primaryKey("key", schema.getPrimaryKey().orElseThrow().getColumnNames());
    try {
      DynamicTableSource source =
          FactoryUtil.createDynamicTableSource(
              catalogFactory,
              identifier,
              new ResolvedCatalogTable(table, new ResolvedSchema(columns, List.of(), key)),
              Map.of(),
              new Configuration(),
              UpsertSources.class.getClassLoader(),
              /* isTemporary= */ catalogFactory == null);
      return source instanceof ScanTableSource scan
          ? Optional.of(scan.getChangelogMode())
          : Optional.empty();
    } catch (ValidationException e) {
      return Optional.empty();
    }
  }
}
