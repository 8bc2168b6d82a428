package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.TableChange;
import java.util.List;
import org.apache.flink.table.api.TableException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The right behaviour in the cases that the README lists as known issues. */
class FlinkKnownIssueTest extends StoppedJobFixture {
  FlinkKnownIssueTest(FlinkTestCluster cluster) {
    super(cluster);
  }

  @Test
  @ExpectedToFail(
      value = "WRONG-2: Flink emits no row for an aggregate of no rows",
      withExceptions = AssertionError.class)
  void writesCountOfEmptyInput() throws Exception {
    runJob("INSERT INTO " + sinkName + " SELECT 1, COUNT(*) FROM consumed WHERE weight > 10");
    assertThat(cluster.scanRows(sinkName)).containsExactly(List.of(1, 0L));
  }

  @Test
  @ExpectedToFail(
      value = "WRONG-2: Flink emits no row for an aggregate of no rows",
      withExceptions = AssertionError.class)
  void writesQuotientOfEmptyInput() throws Exception {
    runJob(
        "INSERT INTO "
            + sinkName
            + " SELECT 1, COUNT(*) / 2 FROM consumed WHERE weight > 10 ON CONFLICT DO DEDUPLICATE");
    assertThat(cluster.scanRows(sinkName)).containsExactly(List.of(1, 0L));
  }

  @Test
  @ExpectedToFail(
      value = "OTHER-10: a widened column changes the plan and its state",
      withExceptions = TableException.class)
  void restoresSumOfWidenedColumn() throws Exception {
    String insert =
        "INSERT INTO "
            + sinkName
            + " SELECT MOD(id, 2), SUM(weight) FROM consumed GROUP BY MOD(id, 2)";
    runJob(insert);
    cluster
        .client
        .openTable(sourceName)
        .alterTable(List.of(TableChange.widenColumn("weight", "int64")));
    cluster.commitRows(sourceName, List.of(1, 11));
    runJob(insert);
    assertThat(cluster.scanRows(sinkName)).containsExactly(List.of(1, 11L));
  }

  @Test
  @ExpectedToFail(
      value = "WRONG-20: a row has one version for all writers",
      withExceptions = AssertionError.class)
  void appliesOtherWritersRowBelowRetractedVersion() throws Exception {
    String name = sourceName + "_partial";
    tables.executeSql(
        "CREATE TABLE "
            + name
            + " (id INT PRIMARY KEY NOT ENFORCED, version INT, rating INT)"
            + " WITH ('merge_rule' = 'partial_update', 'version_column' = 'version')");
    cluster.commitRows(name, List.of(1, 1, 7));
    String insert =
        "INSERT INTO " + name + " (id, version) SELECT * FROM consumed WHERE weight > 0";
    runJob(insert);
    cluster.commitRows(sourceName, List.of(1, 0));
    runJob(insert);
    cluster.commitRows(name, List.of(1, 2, 8));
    assertThat(cluster.scanRows(name)).containsExactly(List.of(1, 2, 8));
  }
}
