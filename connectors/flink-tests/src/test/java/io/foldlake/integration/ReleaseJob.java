package io.foldlake.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.foldlake.client.TableWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.table.api.TableEnvironment;

/** A job of which each release stores a savepoint. Its source has the rows (1, 10) and (2, 20). */
enum ReleaseJob {
  SUM("release", "a", List.of(ReleaseJob.SUM_INSERT)),
  STATEMENTS("release_statements", "b", List.of(ReleaseJob.JOIN_INSERT, ReleaseJob.SUM_INSERT)),
  /** Its last statement shares the source, and has state and a sink of another connector. */
  MIXED(
      "release_mixed",
      "c",
      List.of(
          ReleaseJob.SUM_INSERT,
          "INSERT INTO discarded SELECT MOD(id, 3), MAX(amount) FROM consumed GROUP BY MOD(id, 3)"));

  static final String SUM_INSERT =
      "INSERT INTO %1$s_sink SELECT MOD(id, 10), SUM(amount) FROM consumed GROUP BY MOD(id, 10)";
  static final String JOIN_INSERT =
      "INSERT INTO %1$s_joined SELECT a.id, b.amount FROM consumed AS a JOIN %1$s_source /*+"
          + " OPTIONS('scan.consumer' = 'join') */ AS b ON MOD(a.id, 10) = b.id ON CONFLICT DO"
          + " DEDUPLICATE";

  final String sourceTable;
  final String sinkTable;
  final String joinedTable;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  final List<String> inserts;

  private final String tablePrefix;
  private final String idDigit;

  ReleaseJob(String tablePrefix, String idDigit, List<String> inserts) {
    this.tablePrefix = tablePrefix;
    this.idDigit = idDigit;
    this.inserts = inserts;
    sourceTable = tablePrefix + "_source";
    sinkTable = tablePrefix + "_sink";
    joinedTable = tablePrefix + "_joined";
  }

  Path getFixturePath(String version) {
    return Path.of(
        "src/test/resources/savepoint-%s-%s.bin"
            .formatted(version, name().toLowerCase(Locale.ROOT)));
  }

  /** The table ids are fixed, because operator ids are hashes of them. */
  void createTables(FlinkTestCluster cluster) {
    var schema =
        new Schema(
            List.of(
                Field.notNullable("id", new ArrowType.Int(32, true)),
                Field.nullable("amount", new ArrowType.Int(64, true))));
    Map.of(sourceTable, "1", sinkTable, "2", joinedTable, "3")
        .forEach((name, digit) ->
            cluster.client.createRestoredTable(
                name, schema, List.of("id"), 2, Map.of(), "0".repeat(14) + idDigit + digit));
    cluster.commitRows(sourceTable, List.of(1, 10), List.of(2, 20));
  }

  /** Stores the fixture's commit positions in the tables, and returns the savepoint's path. */
  String installFixture(FlinkTestCluster cluster, String version, Path directory)
      throws IOException {
    Path metadata = Files.copy(getFixturePath(version), directory.resolve("_metadata"));
    for (MatchResult position :
        FlinkSavepointUpgradeTest.COMMIT_POSITION
            .matcher(Files.readString(metadata, ISO_8859_1))
            .results()
            .toList()) {
      for (String name : List.of(sinkTable, joinedTable)) {
        try (TableWriter writer =
            cluster.client.openTable(name).openWriter("flink-" + position.group(1) + "-0")) {
          writer.commitPosition(position.group());
        }
      }
    }
    return directory.toUri().toString();
  }

  /** Returns once a completed checkpoint of the job has the source's latest snapshot. */
  JobClient startJob(FlinkTestCluster cluster, List<String> statements, Map<String, String> options)
      throws InterruptedException {
    TableEnvironment tables =
        cluster.createEnvironment(
            "streaming",
            Map.of(
                "execution.checkpointing.interval", "100 ms",
                "parallelism.default", "1",
                "restart-strategy.type", "none"));
    options.forEach(tables.getConfig()::set);
    tables.executeSql(
        "CREATE TEMPORARY TABLE discarded (id INT, amount BIGINT) WITH ('connector' = 'blackhole')");
    var statementSet = tables.createStatementSet();
    String scan = sourceTable + " /*+ OPTIONS('scan.consumer' = 'job') */";
    statements.forEach(insert ->
        statementSet.addInsertSql(insert.formatted(tablePrefix).replace("consumed", scan)));
    JobClient job = statementSet.execute().getJobClient().orElseThrow();
    cluster.awaitConsumer(job, sourceTable, "job");
    if (statements.contains(JOIN_INSERT)) {
      cluster.awaitConsumer(job, sourceTable, "join");
    }
    return job;
  }
}
