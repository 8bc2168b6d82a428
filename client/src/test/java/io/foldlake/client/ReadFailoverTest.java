package io.foldlake.client;

import static io.foldlake.client.ScriptedCluster.createRange;
import static io.foldlake.client.ScriptedCluster.getIds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.arrow.memory.OutOfMemoryException;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.Test;

class ReadFailoverTest extends ScriptedClusterTest {
  private static final int SECTION_ROW_COUNT = 100;

  /**
   * Sends a section in batches whose size depends on the attempt, and fails the first attempts
   * midway.
   */
  private static void sendSection(
      ScriptedCluster.Exchange exchange,
      long section,
      String marker,
      int failingAttemptCount,
      AtomicInteger sentCount) {
    int batchRowCount = 7 + 4 * exchange.attempt;
    long end = (section + 1) * SECTION_ROW_COUNT;
    for (long start = section * SECTION_ROW_COUNT; start < end; start += batchRowCount) {
      if (exchange.attempt < failingAttemptCount && sentCount.get() > 130) {
        throw new IllegalStateException("injected failure");
      }
      List<Long> ids = createRange(start, Math.min(end, start + batchRowCount));
      sentCount.addAndGet(ids.size());
      exchange.sendRows(
          ids,
          start + batchRowCount >= end && marker != null
              ? new Object[] {marker, section}
              : new Object[0]);
    }
  }

  private static List<Long> readChanges(ChangelogReader reader) {
    List<Long> ids = new ArrayList<>();
    for (ChangelogBatch batch; (batch = reader.readBatch()) != null; ) {
      long snapshotId = batch.snapshotId();
      assertThat(getIds(batch.rows())).allMatch(id -> id / SECTION_ROW_COUNT == snapshotId);
      assertThat(reader.getPosition())
          .isEqualTo(batch.isEndOfSnapshot() ? snapshotId : snapshotId - 1);
      ids.addAll(getIds(batch.rows()));
    }
    return ids;
  }

  @Test
  void resumesChangelogInsideSnapshot() {
    cluster.script =
        exchange -> {
          AtomicInteger sentCount = new AtomicInteger();
          for (long snapshotId = exchange.request.get("after_snapshot_id").asLong() + 1;
              snapshotId <= 6;
              snapshotId++) {
            sendSection(exchange, snapshotId, "end_of_snapshot", 4, sentCount);
          }
        };
    try (ChangelogReader reader =
        table.openChangelogReader(ChangelogRequest.startAfter(0).withEndSnapshotId(6L))) {
      assertThat(readChanges(reader)).isEqualTo(createRange(100, 700));
    }
    assertThat(cluster.streamCount).hasValue(5);
  }

  @Test
  void repeatsFilterAndSchemaWhenItResumesInsideSnapshot() {
    List<String> selections = new CopyOnWriteArrayList<>();
    cluster.script =
        exchange -> {
          selections.add(
              Stream.of("filter", "skip_unchanged_updates", "schema_snapshot_id")
                  .map(exchange.request::get)
                  .toList()
                  .toString());
          sendSection(exchange, 1, "end_of_snapshot", 1, new AtomicInteger(100));
        };
    try (ChangelogReader reader =
        table.openChangelogReader(
            ChangelogRequest.startAfter(0)
                .withEndSnapshotId(1L)
                .withFilters(List.of(new Filter("id", ">", 7)))
                .withSkipUnchangedUpdates(true))) {
      assertThat(readChanges(reader)).isEqualTo(createRange(100, 200));
    }
    assertThat(selections).hasSize(2).containsOnly("[[[\"id\",\">\",7]], true, 0]");
  }

  @Test
  void changelogReaderLeavesPausedGateway() {
    AtomicReference<ScriptedCluster.FakeGateway> firstGateway = new AtomicReference<>();
    cluster.script =
        exchange -> {
          firstGateway.compareAndSet(null, exchange.gateway);
          if (exchange.gateway.equals(firstGateway.get())) {
            Thread.sleep(Long.MAX_VALUE);
          }
          sendSection(exchange, 1, "end_of_snapshot", 0, new AtomicInteger());
        };
    try (ChangelogReader reader =
        table.openChangelogReader(ChangelogRequest.startAfter(0).withEndSnapshotId(1L))) {
      assertThat(reader.readBatch(Duration.ofMillis(50))).isNull();
      firstGateway.get().proxy.pauseForwarding();
      assertThat(readChanges(reader)).isEqualTo(createRange(100, 200));
    }
  }

  /** The gateway answers its health checks, so only the report of another one can end the wait. */
  @Test
  void leavesSilentGatewayThatTheClusterSuspects() {
    AtomicReference<ScriptedCluster.FakeGateway> firstGateway = new AtomicReference<>();
    cluster.script =
        exchange -> {
          if (firstGateway.compareAndSet(null, exchange.gateway)) {
            cluster.suspectedNodeIds = List.of("n" + cluster.gateways.indexOf(exchange.gateway));
            Thread.sleep(Long.MAX_VALUE);
          }
          sendSection(exchange, 0, "end_of_bucket", 0, new AtomicInteger());
        };
    List<Long> ids = new CopyOnWriteArrayList<>();
    try (TableScanner scanner = table.openScanner(ScanRequest.ALL_ROWS.withBuckets(List.of(0)))) {
      scanner.readBatchesInParallel(rows -> ids.addAll(getIds(rows)));
    }
    assertThat(ids).isEqualTo(createRange(0, 100));
  }

  @Test
  void asksOtherGatewaysBeforeItLeavesLiveNode() {
    cluster.suspectedNodeIds = List.of();
    AtomicReference<ScriptedCluster.FakeGateway> firstGateway = new AtomicReference<>();
    cluster.script =
        exchange -> {
          if (firstGateway.compareAndSet(null, exchange.gateway)) {
            Thread.sleep(Long.MAX_VALUE);
          }
          sendSection(exchange, 1, "end_of_snapshot", 0, new AtomicInteger());
        };
    try (ChangelogReader reader =
        table.openChangelogReader(ChangelogRequest.startAfter(0).withEndSnapshotId(1L))) {
      firstGateway.get().proxy.pauseForwarding();
      assertThat(readChanges(reader)).isEqualTo(createRange(100, 200));
    }
    assertThat(cluster.gateways)
        .anyMatch(
            gateway -> !gateway.equals(firstGateway.get()) && gateway.healthCheckCount.get() > 1);
  }

  @Test
  void locatesLookupsAtTheRelayOfTheirOwner() {
    cluster.bucketOwners = List.of(0, 0, 0, 0);
    cluster.relays =
        List.of(Map.of("owner", "n0", "node", "n1", "reader_percent", 100, "lookups", true));
    BucketLocator locator = new BucketLocator(table, Duration.ofSeconds(10));
    while (locator.getLocations(null).lookupNodes().isEmpty()) {
      locator.awaitLocations(null);
    }
    assertThat(locator.getLocations(null).lookupNodes()).containsOnly("n1");
  }

  @Test
  void leavesPausedGatewayWhileSlowReaderDrainsItsBuffer() throws Exception {
    int bufferedSnapshotCount = 500;
    CompletableFuture<ScriptedCluster.FakeGateway> firstGateway = new CompletableFuture<>();
    cluster.script =
        exchange -> {
          if (exchange.attempt == 0) {
            for (int snapshotId = 1; snapshotId <= bufferedSnapshotCount; snapshotId++) {
              exchange.sendRows(List.of(), "end_of_snapshot", snapshotId);
            }
            firstGateway.complete(exchange.gateway);
          }
          Thread.sleep(Long.MAX_VALUE);
        };
    try (ChangelogReader reader = table.openChangelogReader(ChangelogRequest.startAfter(0))) {
      ScriptedCluster.FakeGateway gateway = firstGateway.get();
      // One of two calls takes the stream's connection, so its reply follows the stream's messages.
      Runnable callBothGateways =
          () -> {
            table.describeTable();
            table.describeTable();
          };
      callBothGateways.run();
      gateway.proxy.pauseForwarding();
      CompletableFuture<Void> calls = CompletableFuture.runAsync(callBothGateways);
      while (!calls.isDone()) {
        assertThat(reader.readBatch().snapshotId()).isLessThan(bufferedSnapshotCount / 2);
        Thread.sleep(100);
      }
      calls.get();
    }
  }

  @Test
  void rejectsSkippedSnapshot() {
    cluster.script = exchange -> exchange.sendRows(List.of(), "end_of_snapshot", 2);
    try (ChangelogReader reader = table.openChangelogReader(ChangelogRequest.startAfter(0))) {
      assertThatThrownBy(reader::readBatch).hasMessageContaining("Expected end_of_snapshot=1");
    }
  }

  @Test
  void keepsReportingExpiryInMidStream() {
    cluster.script =
        exchange -> {
          exchange.sendRows(List.of(100L), "end_of_snapshot", 1);
          throw new FoldlakeException(ErrorCode.SNAPSHOT_EXPIRED, "snapshot_id=2");
        };
    try (ChangelogReader reader = table.openChangelogReader(ChangelogRequest.startAfter(0))) {
      assertThat(reader.readBatch().isEndOfSnapshot()).isTrue();
      assertErrorCode(ErrorCode.SNAPSHOT_EXPIRED, reader::readBatch);
      assertErrorCode(ErrorCode.SNAPSHOT_EXPIRED, reader::readBatch);
    }
  }

  @org.junit.jupiter.params.ParameterizedTest
  @org.junit.jupiter.params.provider.NullSource
  @org.junit.jupiter.params.provider.ValueSource(strings = "end_of_bucket")
  void scansEveryRowOnceFromOneSnapshot(String marker) {
    cluster.script =
        exchange -> {
          if (exchange.attempt > 0 && exchange.request.path("snapshot_id").asLong() != 7) {
            throw new FoldlakeException(ErrorCode.INVALID_ARGUMENT, "request=" + exchange.request);
          }
          AtomicInteger sentCount = new AtomicInteger();
          exchange
              .request
              .get("buckets")
              .forEach(bucket -> sendSection(exchange, bucket.asLong(), marker, 3, sentCount));
        };
    List<Long> ids = new CopyOnWriteArrayList<>();
    try (TableScanner scanner = table.openScanner(ScanRequest.ALL_ROWS.withParallelism(2))) {
      scanner.readBatchesInParallel(rows -> ids.addAll(getIds(rows)));
    }
    assertThat(ids).containsExactlyInAnyOrderElementsOf(createRange(0, 400));
    assertThat(cluster.streamCount.get()).isGreaterThan(2);
  }

  @Test
  void repeatsScanBatchThatItCouldNotDecode() {
    cluster.script = exchange -> sendSection(exchange, 0, "end_of_bucket", 0, new AtomicInteger());
    List<Long> ids = new ArrayList<>();
    try (TableScanner scanner = table.openScanner(ScanRequest.ALL_ROWS.withBuckets(List.of(0)))) {
      client.getAllocator().setLimit(0);
      assertThatThrownBy(scanner::readBatch).isInstanceOf(OutOfMemoryException.class);
      client.getAllocator().setLimit(Long.MAX_VALUE);
      for (VectorSchemaRoot rows; (rows = scanner.readBatch()) != null; ) {
        ids.addAll(getIds(rows));
      }
    }
    assertThat(ids).isEqualTo(createRange(0, SECTION_ROW_COUNT));
  }

  @Test
  void stopsParallelScanWhenHandlerThrows() {
    cluster.script =
        exchange -> {
          if (exchange.attempt == 0) {
            exchange.sendRows(List.of(1L));
          }
          Thread.sleep(Long.MAX_VALUE);
        };
    try (TableScanner scanner = table.openScanner(ScanRequest.ALL_ROWS)) {
      assertThatThrownBy(() ->
              scanner.readBatchesInParallel(rows -> {
                throw new ArithmeticException("handler failure");
              }))
          .isInstanceOf(ArithmeticException.class);
    }
  }

  @Test
  void matchesLookupRepliesToRequestsAcrossFailures() {
    cluster.script =
        exchange -> {
          for (List<Long> keys; (keys = exchange.readIds()) != null; ) {
            exchange.sendRows(keys.subList(0, 1));
            if (keys.get(0) == 20) {
              throw new FoldlakeException(ErrorCode.INVALID_ARGUMENT, "key=20");
            }
            if (keys.get(0) == 10 && exchange.attempt == 0) {
              throw new IllegalStateException("injected failure");
            }
            exchange.sendRows(keys.subList(1, 3), "snapshot_id", 7);
          }
        };
    try (LookupSession session = table.openLookupSession()) {
      List<CompletableFuture<LookupResult>> lookups = new ArrayList<>();
      for (long key = 0; key < 40; key += 10) {
        try (VectorSchemaRoot keys =
            ScriptedCluster.createRows(client, createRange(key, key + 3))) {
          lookups.add(session.lookUpRowsAsync(keys));
        }
      }
      assertErrorCode(ErrorCode.INVALID_ARGUMENT, () -> UnaryCall.awaitResult(lookups.get(2)));
      for (int index : List.of(0, 1, 3)) {
        try (LookupResult result = lookups.get(index).join()) {
          assertThat(getIds(result.rows())).isEqualTo(createRange(index * 10L, index * 10L + 3));
        }
      }
    }
  }
}
