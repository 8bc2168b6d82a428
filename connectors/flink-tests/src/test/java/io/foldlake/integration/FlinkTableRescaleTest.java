package io.foldlake.integration;

import static io.foldlake.integration.FlinkTestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.Table;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.flink.core.execution.JobClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** A job whose source and sink tables get more buckets. A lost or repeated change alters a sum. */
@ExtendWith(FlinkTestCluster.Resolver.class)
@Timeout(300)
class FlinkTableRescaleTest {
  private static final int KEY_COUNT = 3000;
  private static final int GROUP_COUNT = 50;
  private static final String STATEMENT =
      "INSERT INTO split_totals SELECT MOD(id, %d), SUM(amount) FROM split_orders GROUP BY MOD(id, %1$d)"
          .formatted(GROUP_COUNT);

  private final FlinkTestCluster cluster;
  private final Map<Integer, Long> amountsById = new TreeMap<>();
  private long commitCount;

  FlinkTableRescaleTest(FlinkTestCluster cluster) {
    this.cluster = cluster;
  }

  private void commitAmounts() {
    long number = ++commitCount;
    List<Integer> ids =
        IntStream.range(0, KEY_COUNT).filter(id -> (id + number) % 7 != 0).boxed().toList();
    ids.forEach(id -> amountsById.put(id, number * id));
    cluster.commitRows(
        "split_orders", ids.stream().map(id -> List.of(id, number * id)).toArray(List<?>[]::new));
  }

  private void rescaleDuringCommits(int bucketCount) {
    for (String name : List.of("split_orders", "split_totals")) {
      Table table = cluster.client.openTable(name);
      CompletableFuture<Void> rescale =
          CompletableFuture.runAsync(() -> table.rescaleTable(bucketCount));
      do {
        commitAmounts();
      } while (!rescale.isDone());
      rescale.join();
      assertThat(table.describeTable().currentBucketCount()).isEqualTo(bucketCount);
    }
  }

  private JobClient startJob(Map<String, String> settings) {
    var options = new TreeMap<>(settings);
    options.put("execution.checkpointing.interval", "200ms");
    return cluster
        .createEnvironment("streaming", options)
        .executeSql(STATEMENT)
        .getJobClient()
        .orElseThrow();
  }

  private void awaitTotals(JobClient job) throws InterruptedException {
    Map<Integer, Long> expected =
        amountsById.entrySet().stream()
            .collect(
                Collectors.groupingBy(
                    entry -> entry.getKey() % GROUP_COUNT,
                    Collectors.summingLong(Map.Entry::getValue)));
    waitUntil(
        job,
        () ->
            cluster.scanRows("split_totals").stream()
                .collect(
                    Collectors.toMap(
                        row -> ((Number) row.get(0)).intValue(),
                        row -> ((Number) row.get(1)).longValue()))
                .equals(expected));
  }

  @Test
  void continuesDuringARescaleAndFromASavepointBeforeOne() throws Exception {
    var tables = cluster.createEnvironment("streaming", Map.of());
    for (String name : List.of("split_orders", "split_totals")) {
      tables.executeSql(
          "CREATE TABLE %s (id INT PRIMARY KEY NOT ENFORCED, amount BIGINT) WITH ('bucket_count' = '3')"
              .formatted(name));
    }
    commitAmounts();
    JobClient job = startJob(Map.of());
    awaitTotals(job);
    rescaleDuringCommits(12);
    awaitTotals(job);

    String savepoint = cluster.stopWithSavepoint(job);
    rescaleDuringCommits(24);
    JobClient restored = startJob(Map.of("execution.state-recovery.path", savepoint));
    try {
      commitAmounts();
      awaitTotals(restored);
    } finally {
      restored.cancel().join();
    }
  }
}
