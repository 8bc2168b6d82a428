package io.foldlake.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.TableWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.table.api.TableEnvironment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Restores the savepoint of 0.2.0, which {@link FlinkSavepointWriter} stored. */
@ExtendWith(FlinkTestCluster.Resolver.class)
@Timeout(300)
class FlinkReleaseSavepointTest {
  static final String SOURCE_TABLE = "release_source";
  static final String SINK_TABLE = "release_sink";

  @Test
  void continuesGroupedSum(FlinkTestCluster cluster, @TempDir Path directory) throws Exception {
    createTables(cluster);
    Path metadata = Files.copy(getFixturePath("0.2.0"), directory.resolve("_metadata"));
    MatchResult position =
        FlinkSavepointUpgradeTest.COMMIT_POSITION
            .matcher(Files.readString(metadata, ISO_8859_1))
            .results()
            .findFirst()
            .orElseThrow();
    try (TableWriter writer =
        cluster.client.openTable(SINK_TABLE).openWriter("flink-" + position.group(1) + "-0")) {
      writer.commitPosition(position.group());
    }
    cluster.commitRows(SOURCE_TABLE, List.of(11, 7));

    cluster.stopWithSavepoint(
        startSum(cluster, Map.of("execution.state-recovery.path", directory.toUri().toString())));
    // A second scan would also write key 2, and a sum without its state would be 7.
    assertThat(cluster.scanRows(SINK_TABLE)).containsExactly(List.of(1, 17L));
  }

  static Path getFixturePath(String version) {
    return Path.of("src/test/resources/savepoint-" + version + "-sum.bin");
  }

  /** The table ids are fixed, because the sink's operator id is a hash of one. */
  static void createTables(FlinkTestCluster cluster) {
    var schema =
        new Schema(
            List.of(
                Field.notNullable("id", new ArrowType.Int(32, true)),
                Field.nullable("amount", new ArrowType.Int(64, true))));
    Map.of(SOURCE_TABLE, "00000000000000a1", SINK_TABLE, "00000000000000a2")
        .forEach((name, tableId) ->
            cluster.client.createRestoredTable(name, schema, List.of("id"), 2, Map.of(), tableId));
    cluster.commitRows(SOURCE_TABLE, List.of(1, 10), List.of(2, 20));
  }

  /** Returns once a completed checkpoint of the job has the source's latest snapshot. */
  static JobClient startSum(FlinkTestCluster cluster, Map<String, String> options)
      throws InterruptedException {
    TableEnvironment tables =
        cluster.createEnvironment(
            "streaming",
            Map.of(
                "execution.checkpointing.interval",
                "100 ms",
                "parallelism.default",
                "1",
                "restart-strategy.type",
                "none"));
    options.forEach(tables.getConfig()::set);
    JobClient job =
        tables
            .executeSql(
                "INSERT INTO %s SELECT MOD(id, 10), SUM(amount) FROM %s /*+ OPTIONS('scan.consumer' = 'job') */ GROUP BY MOD(id, 10)"
                    .formatted(SINK_TABLE, SOURCE_TABLE))
            .getJobClient()
            .orElseThrow();
    cluster.awaitConsumer(job, SOURCE_TABLE, "job");
    return job;
  }
}
