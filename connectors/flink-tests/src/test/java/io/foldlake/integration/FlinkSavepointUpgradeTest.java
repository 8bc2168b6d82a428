package io.foldlake.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.table.api.TableEnvironment;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restores savepoints of the connector of d315750; docs/formats/flink-state.md describes them. */
@ExtendWith(FlinkTestCluster.Resolver.class)
@Timeout(300)
class FlinkSavepointUpgradeTest {
  static final Pattern COMMIT_POSITION =
      Pattern.compile("([0-9a-f]{8}(?:-[0-9a-f]+){4})/\\d+/\\d+");

  @TempDir private Path savepointDirectory;
  private final FlinkTestCluster cluster;

  FlinkSavepointUpgradeTest(FlinkTestCluster cluster) {
    this.cluster = cluster;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          copy | e8850d07d58ff467 | eca61c63080c627d | /*+ OPTIONS('sink.before-images' = 'false') */ SELECT * FROM %s
          sum  | 1924dbd290b85338 | c4e8c8afaa156c55 | SELECT MOD(id, 10), SUM(amount) FROM %s GROUP BY MOD(id, 10)
          """)
  void continuesFromSavepoint(String name, String sourceId, String sinkId, String query)
      throws Exception {
    TableEnvironment tables =
        cluster.createEnvironment(
            "streaming",
            Map.of(
                "execution.checkpointing.interval", "100 ms",
                "restart-strategy.type", "none",
                "execution.state-recovery.path", savepointDirectory.toUri().toString()));
    Table source = createTable(tables, "upgraded_source_" + name);
    Table sink = createTable(tables, "upgraded_sink_" + name);
    String metadata =
        Files.readString(
                Path.of("src/test/resources/savepoint-d315750-" + name + ".bin"), ISO_8859_1)
            .replace(sourceId, source.getTableId())
            .replace(sinkId, sink.getTableId());
    Files.writeString(savepointDirectory.resolve("_metadata"), metadata, ISO_8859_1);
    MatchResult position = COMMIT_POSITION.matcher(metadata).results().findFirst().orElseThrow();
    try (TableWriter writer = sink.openWriter("flink-" + position.group(1) + "-0")) {
      writer.commitPosition(position.group());
    }
    // A job that scanned the source again would overwrite this row.
    cluster.commitRows(sink.getName(), List.of(1, -1));
    cluster.commitRows(source.getName(), List.of(2, 25), List.of(3, 30));

    String scan = source.getName() + " /*+ OPTIONS('scan.consumer' = 'job') */";
    JobClient job =
        tables
            .executeSql("INSERT INTO " + sink.getName() + " " + query.formatted(scan))
            .getJobClient()
            .orElseThrow();
    cluster.awaitConsumer(job, source.getName(), "job");
    cluster.stopWithSavepoint(job);
    assertThat(cluster.scanRows(sink.getName()))
        .containsExactlyInAnyOrder(List.of(1, -1L), List.of(2, 25L), List.of(3, 30L));
  }

  private Table createTable(TableEnvironment tables, String name) {
    tables.executeSql(
        "CREATE TABLE %s (id INT PRIMARY KEY NOT ENFORCED, amount BIGINT) WITH ('bucket_count' = '2')"
            .formatted(name));
    cluster.commitRows(name, List.of(1, 10), List.of(2, 20));
    return cluster.client.openTable(name);
  }
}
