package io.foldlake.outside;

import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.util.CloseableIterator;

/**
 * Uses the connector as a dependency of the outside project, on the table that {@code
 * ClientProgram} wrote. The argument is a gateway's endpoint.
 */
public final class FlinkProgram {
  private FlinkProgram() {}

  public static void main(String[] arguments) throws Exception {
    TableEnvironment tables = TableEnvironment.create(EnvironmentSettings.inBatchMode());
    tables.getConfig().set("parallelism.default", "2");
    tables.executeSql(
        "CREATE CATALOG lake WITH ('type' = 'foldlake', 'endpoint' = '%s')"
            .formatted(arguments[0]));
    tables.useCatalog("lake");
    tables.executeSql(
        "CREATE TABLE totals (status STRING, parcel_count BIGINT, PRIMARY KEY (status) NOT ENFORCED)");
    tables
        .executeSql("INSERT INTO totals SELECT status, COUNT(*) FROM parcels GROUP BY status")
        .await();
    try (CloseableIterator<Row> rows = tables.executeSql("SELECT * FROM totals").collect()) {
      rows.forEachRemaining(System.out::println);
    }
  }
}
