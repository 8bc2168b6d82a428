package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Restores the savepoints of 0.2.0, which {@link FlinkSavepointWriter} stored. */
@ExtendWith(FlinkTestCluster.Resolver.class)
@Timeout(300)
class FlinkReleaseSavepointTest {
  private static final String PATH_OPTION = "execution.state-recovery.path";
  private static final String IGNORE_OPTION = "execution.state-recovery.ignore-unclaimed-state";

  @TempDir private Path directory;
  private final FlinkTestCluster cluster;
  private final Map<String, String> options = new HashMap<>();

  FlinkReleaseSavepointTest(FlinkTestCluster cluster) {
    this.cluster = cluster;
  }

  private void installFixture(ReleaseJob release) throws Exception {
    release.createTables(cluster);
    options.put(PATH_OPTION, release.installFixture(cluster, "0.2.0", directory));
    cluster.commitRows(release.sourceTable, List.of(11, 7));
  }

  private void runJob(ReleaseJob release, List<String> inserts) throws Exception {
    options.put(
        PATH_OPTION, cluster.stopWithSavepoint(release.startJob(cluster, inserts, options)));
  }

  @Test
  void continuesGroupedSum() throws Exception {
    ReleaseJob release = ReleaseJob.SUM;
    installFixture(release);
    runJob(release, release.inserts);
    // A second scan would also write key 2, and a sum without its state would be 7.
    assertThat(cluster.scanRows(release.sinkTable)).containsExactly(List.of(1, 17L));
  }

  @Test
  void acceptsEditsOnlyAfterOneUnchangedRestore() throws Exception {
    ReleaseJob release = ReleaseJob.STATEMENTS;
    installFixture(release);
    List<String> sumOnly = List.of(ReleaseJob.SUM_INSERT);
    options.put(IGNORE_OPTION, "true");
    for (List<String> edited : List.of(sumOnly, release.inserts.reversed())) {
      assertThatThrownBy(() -> runJob(release, edited)).hasStackTraceContaining("have other ids");
    }

    options.remove(IGNORE_OPTION);
    runJob(release, release.inserts);
    assertThat(cluster.scanRows(release.joinedTable)).containsExactly(List.of(11, 10L));
    assertThat(cluster.scanRows(release.sinkTable)).containsExactly(List.of(1, 17L));

    cluster.commitRows(release.sourceTable, List.of(21, 100));
    options.put(IGNORE_OPTION, "true");
    runJob(release, sumOnly);
    assertThat(cluster.scanRows(release.sinkTable)).containsExactly(List.of(1, 117L));
  }

  @Test
  void keepsIdsOfJobWithSinkOfAnotherConnector() throws Exception {
    ReleaseJob release = ReleaseJob.MIXED;
    installFixture(release);
    runJob(release, release.inserts);
    cluster.commitRows(release.sourceTable, List.of(21, 100));
    List<String> edited =
        List.of(ReleaseJob.SUM_INSERT.replace("(amount)", "(amount * 2)"), release.inserts.get(1));
    assertThatThrownBy(() -> runJob(release, edited)).hasStackTraceContaining("have other ids");
    runJob(release, release.inserts);
    assertThat(cluster.scanRows(release.sinkTable)).containsExactly(List.of(1, 117L));
  }
}
