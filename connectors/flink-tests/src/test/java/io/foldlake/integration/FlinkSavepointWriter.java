package io.foldlake.integration;

import static io.foldlake.integration.FlinkReleaseSavepointTest.SINK_TABLE;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.flink.core.execution.JobClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Stores a savepoint for {@link FlinkReleaseSavepointTest}. Run it once for each release, with
 * {@code -Dtest=FlinkSavepointWriter -Dfixture=VERSION}; it never replaces a fixture.
 */
@ExtendWith(FlinkTestCluster.Resolver.class)
class FlinkSavepointWriter {
  @Test
  void writeFixture(FlinkTestCluster cluster) throws Exception {
    FlinkReleaseSavepointTest.createTables(cluster);
    JobClient job = FlinkReleaseSavepointTest.startSum(cluster, Map.of());
    FlinkTestCluster.waitUntil(job, () -> cluster.scanRows(SINK_TABLE).size() == 2);
    Files.copy(
        Path.of(URI.create(cluster.stopWithSavepoint(job))).resolve("_metadata"),
        FlinkReleaseSavepointTest.getFixturePath(System.getProperty("fixture")));
  }
}
