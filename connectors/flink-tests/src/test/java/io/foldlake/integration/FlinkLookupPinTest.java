package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.Table;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lookup join in a snapshot whose retention ends while the job runs. */
class FlinkLookupPinTest extends StoppedJobFixture {
  FlinkLookupPinTest(FlinkTestCluster cluster) {
    super(cluster);
  }

  private Table createExpiringTable(String name) {
    tables.executeSql(
        "CREATE TABLE %s (id INT PRIMARY KEY NOT ENFORCED, price INT) WITH ('snapshot_retention' = '1s')"
            .formatted(name));
    cluster.commitRows(name, List.of(1, 100), List.of(2, 200));
    return cluster.client.openTable(name);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsSnapshotAcrossRestore(boolean isTagged) throws Exception {
    Table prices = createExpiringTable(sourceName + "_prices");
    Table unpinned = createExpiringTable(sourceName + "_unpinned");
    if (isTagged) {
      prices.createTag("job", 1);
    }
    String insert =
        ("INSERT INTO %s SELECT a.id, b.price FROM (SELECT id, PROCTIME() AS arrival FROM consumed) AS a"
                + " LEFT JOIN %s /*+ OPTIONS('scan.snapshot-id' = '1') */"
                + " FOR SYSTEM_TIME AS OF a.arrival AS b ON a.id = b.id")
            .formatted(sinkName, prices.getName());
    runJob(insert);
    for (int price = 1; price <= 3; price++) {
      long snapshotId = cluster.commitRows(prices.getName(), List.of(2, price));
      cluster.commitRows(unpinned.getName(), List.of(2, price));
      // With a tag the job takes no pin, so the later snapshots expire.
      FlinkTestCluster.awaitExpiry(isTagged ? prices : unpinned, snapshotId - 1);
    }
    cluster.commitRows(sourceName, List.of(2, 20));
    runJob(insert);
    assertThat(cluster.scanRows(sinkName))
        .containsExactlyInAnyOrder(List.of(1, 100L), List.of(2, 200L));
  }
}
