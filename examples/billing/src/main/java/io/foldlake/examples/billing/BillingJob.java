package io.foldlake.examples.billing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.foldlake.common.ChangelogPosition;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.table.catalog.CatalogDescriptor;
import org.apache.flink.types.Row;
import org.apache.flink.util.CollectionUtil;
import org.jspecify.annotations.Nullable;

/** The SQL of billing.sql, as a streaming job and as a batch query. */
record BillingJob(String endpoint, int parallelism) {
  static final String SOURCE_TABLE = "shipments";
  static final String TARGET_TABLE = "customer_charges";
  static final String CONSUMER = "billing";

  /** Creates the target table if it is missing. */
  void createTable() throws IOException {
    createEnvironment("batch", "'scan.mode' = 'snapshot'");
  }

  /**
   * @param stopPosition the last source snapshot to process, or null to follow the table
   */
  TableResult startJob(StateDirectory state, @Nullable ChangelogPosition stopPosition)
      throws IOException {
    String scanOptions = "'scan.consumer' = '" + CONSUMER + "'";
    if (stopPosition != null) {
      scanOptions +=
          ", 'scan.stop-snapshot-id' = '%d', 'scan.table-id' = '%s'"
              .formatted(stopPosition.snapshotId(), stopPosition.tableId());
    }
    TableEnvironment tables = createEnvironment("streaming", scanOptions);
    Map.of(
            "execution.checkpointing.interval", "500 ms",
            "execution.checkpointing.dir", state.getCheckpointDirectory().toUri().toString(),
            "execution.checkpointing.externalized-checkpoint-retention", "RETAIN_ON_CANCELLATION",
            "execution.checkpointing.incremental", "true",
            "state.backend.type", "rocksdb",
            "taskmanager.memory.managed.size", "512 mb",
            "table.exec.mini-batch.enabled", "true",
            "table.exec.mini-batch.allow-latency", "500 ms",
            "table.exec.mini-batch.size", "200000",
            "pipeline.object-reuse", "true")
        .forEach(tables.getConfig()::set);
    Path checkpoint = state.findLatestCheckpoint();
    if (checkpoint != null) {
      tables.getConfig().set("execution.state-recovery.path", checkpoint.toUri().toString());
    }
    return tables.executeSql("INSERT INTO customer_charges SELECT * FROM charges");
  }

  /** Returns the number of customers, of those that differ, and the lowest id that differs. */
  Row compareTables(ChangelogPosition source, ChangelogPosition target) throws IOException {
    TableResult result =
        createEnvironment("batch", formatScanOptions(source))
            .executeSql(
                """
                SELECT COUNT(*), COUNT(differing_id), MIN(differing_id) FROM (
                  SELECT CASE
                    WHEN expected.shipment_count IS DISTINCT FROM actual.shipment_count
                      OR expected.total_charge IS DISTINCT FROM actual.total_charge
                      OR expected.customer_id IS NULL
                    THEN COALESCE(expected.customer_id, actual.customer_id) END AS differing_id
                  FROM charges AS expected
                  FULL JOIN customer_charges /*+ OPTIONS(%s) */ AS actual
                  ON expected.customer_id = actual.customer_id)
                """
                    .formatted(formatScanOptions(target)));
    List<Row> rows = CollectionUtil.iteratorToList(result.collect());
    return rows.get(0);
  }

  private static String formatScanOptions(ChangelogPosition position) {
    return "'scan.table-id' = '%s', 'scan.snapshot-id' = '%d'"
        .formatted(position.tableId(), position.snapshotId());
  }

  private TableEnvironment createEnvironment(String mode, String scanOptions) throws IOException {
    TableEnvironment tables =
        TableEnvironment.create(
            Configuration.fromMap(
                Map.of(
                    "execution.runtime-mode", mode,
                    "parallelism.default", Integer.toString(parallelism),
                    "rest.bind-address", "127.0.0.1",
                    "jobmanager.bind-host", "127.0.0.1",
                    "taskmanager.bind-host", "127.0.0.1")));
    tables.createCatalog(
        "foldlake",
        CatalogDescriptor.of(
            "foldlake", Configuration.fromMap(Map.of("type", "foldlake", "endpoint", endpoint))));
    tables.useCatalog("foldlake");
    try (InputStream script = requireNonNull(getClass().getResourceAsStream("/billing.sql"))) {
      String statements = new String(script.readAllBytes(), UTF_8);
      for (String statement : statements.replace("${scan_options}", scanOptions).split(";\\s*")) {
        tables.executeSql(statement);
      }
    }
    return tables;
  }
}
