package io.foldlake.server.committer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableMaintenanceTest {
  @ParameterizedTest
  @CsvSource({"3,2000", "100,2000", "200,1000", "1000,200"})
  void collectsOrphansLessOftenOnMoreNodes(int nodeCount, long expectedCount) {
    assertThat(
            LongStream.range(-1000, 1000)
                .filter(random -> TableMaintenance.isOrphanCollectionDue(nodeCount, () -> random))
                .count())
        .isEqualTo(expectedCount);
  }
}
