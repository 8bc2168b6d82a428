package io.foldlake.flink.catalog;

import static java.util.Objects.requireNonNull;

import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import io.foldlake.client.TableDescription;
import io.foldlake.client.TableSummary;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.flink.ConnectionSettings;
import io.foldlake.flink.ConnectorOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.catalog.CatalogBaseTable;
import org.apache.flink.table.catalog.CatalogTable;
import org.apache.flink.table.catalog.ObjectPath;
import org.apache.flink.table.catalog.TableChange;
import org.apache.flink.table.catalog.exceptions.DatabaseNotExistException;
import org.apache.flink.table.catalog.exceptions.TableAlreadyExistException;
import org.apache.flink.table.catalog.exceptions.TableNotExistException;
import org.apache.flink.table.catalog.stats.CatalogTableStatistics;
import org.apache.flink.table.factories.FactoryUtil;
import org.apache.flink.table.operations.ReplaceTableAsOperation;
import org.jspecify.annotations.Nullable;

/** The tables of one cluster, as the database {@code default}. */
final class FoldlakeCatalog extends TablesOnlyCatalog {
  private final Map<String, String> connectionOptions;
  private @Nullable FoldlakeClient client;

  FoldlakeCatalog(String name, Map<String, String> connectionOptions) {
    super(name);
    this.connectionOptions = Map.copyOf(connectionOptions);
  }

  @Override
  public void open() {
    if (client == null) {
      client =
          ConnectionSettings.parseOptions(Configuration.fromMap(connectionOptions)).connectClient();
    }
  }

  @Override
  public void close() {
    if (client != null) {
      client.close();
      client = null;
    }
  }

  private FoldlakeClient getClient() {
    return requireNonNull(client, "The catalog is not open");
  }

  private Optional<Table> findTable(ObjectPath path) {
    // Flink also probes names that no table can have, for which openTable would throw.
    return databaseExists(path.getDatabaseName()) && listNames().contains(path.getObjectName())
        ? Optional.of(getClient().openTable(path.getObjectName()))
        : Optional.empty();
  }

  private Table openTable(ObjectPath path) throws TableNotExistException {
    return findTable(path).orElseThrow(() -> new TableNotExistException(getName(), path));
  }

  private List<String> listNames() {
    return getClient().listTables().stream().map(TableSummary::table).toList();
  }

  @Override
  public List<String> listTables(String databaseName) throws DatabaseNotExistException {
    checkDatabase(databaseName);
    return listNames();
  }

  @Override
  public boolean tableExists(ObjectPath path) {
    return findTable(path).isPresent();
  }

  @Override
  public CatalogBaseTable getTable(ObjectPath path) throws TableNotExistException {
    Table table = openTable(path);
    TableDescription description = table.describeTable(table.getSchemaSnapshotId());
    Map<String, String> options = new HashMap<>(description.options());
    options.put(ConnectorOptions.BUCKET_COUNT, Integer.toString(description.bucketCount()));
    options.putAll(connectionOptions);
    options.put(FactoryUtil.CONNECTOR.key(), ConnectorOptions.IDENTIFIER);
    options.put(ConnectorOptions.TABLE.key(), table.getName());
    return CatalogTable.newBuilder()
        .schema(TableDefinitions.toFlinkSchema(table.getSchema(), table.getPrimaryKey()))
        .options(options)
        .build();
  }

  @Override
  public CatalogTableStatistics getTableStatistics(ObjectPath path) throws TableNotExistException {
    TableDescription description = openTable(path).describeTable();
    return new CatalogTableStatistics(description.rowCount(), -1, description.dataBytes(), -1);
  }

  @Override
  public void createTable(ObjectPath path, CatalogBaseTable table, boolean ignoreIfExists)
      throws DatabaseNotExistException, TableAlreadyExistException {
    checkDatabase(path.getDatabaseName());
    try {
      TableDefinitions.createTable(getClient(), path.getObjectName(), table);
    } catch (FoldlakeException e) {
      if (e.getCode() != ErrorCode.TABLE_EXISTS) {
        throw e;
      }
      if (!ignoreIfExists) {
        throw new TableAlreadyExistException(getName(), path, e);
      }
    }
  }

  @Override
  public void dropTable(ObjectPath path, boolean ignoreIfNotExists) throws TableNotExistException {
    if (isReplacingTable()) {
      throw new ValidationException(
          ("table=%s exists, and Flink would drop it before it validates the replacement. Write the"
                  + " result to a new table, or run DROP TABLE first")
              .formatted(path.getObjectName()));
    }
    if (!ignoreIfNotExists || tableExists(path)) {
      openTable(path).dropTable();
    }
  }

  /**
   * Returns whether the caller executes {@code REPLACE TABLE}. Flink drops the table, creates the
   * new one, and only then plans the query, and it tells a catalog neither the statement nor its
   * outcome.
   */
  private static boolean isReplacingTable() {
    return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .walk(frames ->
            frames.anyMatch(frame ->
                frame.getDescriptor().contains(ReplaceTableAsOperation.class.descriptorString())));
  }

  @Override
  public void alterTable(ObjectPath path, CatalogBaseTable table, boolean ignoreIfNotExists) {
    throw new ValidationException(
        "An alteration of table=" + path.getObjectName() + " must list its changes");
  }

  @Override
  public void alterTable(
      ObjectPath path, CatalogBaseTable table, List<TableChange> changes, boolean ignoreIfNotExists)
      throws TableNotExistException {
    if (!ignoreIfNotExists || tableExists(path)) {
      openTable(path)
          .alterTable(changes.stream().flatMap(TableDefinitions::translateChange).toList());
    }
  }
}
