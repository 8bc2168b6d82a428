package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.TableChange;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The right behaviour in the cases that docs/known-issues.md lists. */
class FlinkKnownIssueTest extends StoppedJobFixture {
  FlinkKnownIssueTest(FlinkTestCluster cluster) {
    super(cluster);
  }

  @Test
  @ExpectedToFail(
      value = "OTHER-10: a widened column changes the plan and its state",
      withExceptions = CompletionException.class)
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
}
