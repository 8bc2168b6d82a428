package io.foldlake.integration;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.flink.core.execution.JobClient;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Stores the savepoints for {@link FlinkReleaseSavepointTest}. Run it once for each release, with
 * {@code -Dtest=FlinkSavepointWriter -Dfixture=VERSION}; it never replaces a fixture.
 */
@ExtendWith(FlinkTestCluster.Resolver.class)
class FlinkSavepointWriter {
  @ParameterizedTest
  @EnumSource
  void writeFixture(ReleaseJob release, FlinkTestCluster cluster) throws Exception {
    release.createTables(cluster);
    JobClient job = release.startJob(cluster, release.inserts, Map.of());
    FlinkTestCluster.waitUntil(job, () -> cluster.scanRows(release.sinkTable).size() == 2);
    Files.copy(
        Path.of(URI.create(cluster.stopWithSavepoint(job))).resolve("_metadata"),
        release.getFixturePath(System.getProperty("fixture")));
  }
}
