package io.foldlake.client;

import static io.foldlake.client.ScriptedCluster.createRange;
import static io.foldlake.client.ScriptedCluster.getIds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.common.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.OutOfMemoryException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamRetryTest extends ScriptedClusterTest {
  private static final List<Long> IDS = createRange(0, 20_000);

  private List<Long> readFirstSnapshot(Duration retryTimeout) {
    List<Long> ids = new ArrayList<>();
    try (FoldlakeClient other = cluster.connectClient(retryTimeout);
        ChangelogReader reader =
            other
                .openTable("t")
                .openChangelogReader(ChangelogRequest.startAfter(0).withEndSnapshotId(1L))) {
      for (ChangelogBatch batch; (batch = reader.readBatch()) != null; ) {
        ids.addAll(getIds(batch.rows()));
      }
    }
    return ids;
  }

  @Test
  void countsTheRetryTimeoutOfAnIdleStreamFromEachOutage() {
    cluster.script =
        exchange -> {
          if (exchange.attempt < 2) {
            Thread.sleep(2500);
            throw new IOException("TEMPORARILY_REFUSED: no coordinator leader");
          }
          exchange.sendRows(List.of(1L), "end_of_snapshot", 1);
        };
    assertThat(readFirstSnapshot(Duration.ofMillis(500))).containsExactly(1L);
  }

  @Test
  void endsTheRetriesOfAStreamThatNeverGetsFurther() {
    cluster.script =
        exchange -> {
          exchange.sendRows(List.of(1L));
          if (exchange.attempt < 3) {
            Thread.sleep(1200);
            throw new IOException("connection reset");
          }
          exchange.sendRows(List.of(2L), "end_of_snapshot", 1);
        };
    assertErrorCode(ErrorCode.TEMPORARILY_REFUSED, () -> readFirstSnapshot(Duration.ofMillis(500)));
  }

  /** Refuses every stream until {@code isServing}, and counts the refusals. */
  private AtomicInteger scriptOutage(AtomicBoolean isServing) {
    AtomicInteger refusalCount = new AtomicInteger();
    cluster.script =
        exchange -> {
          if (exchange.attempt == 0) {
            exchange.sendRows(List.of(1L), "end_of_snapshot", 1);
          }
          if (exchange.attempt == 0 || !isServing.get()) {
            refusalCount.incrementAndGet();
            throw new IOException("TEMPORARILY_REFUSED: no coordinator leader");
          }
          exchange.sendRows(List.of(2L), "end_of_snapshot", 2);
          Thread.sleep(Long.MAX_VALUE);
        };
    return refusalCount;
  }

  @Test
  void countsNoTimeBetweenTwoCallsOfAReader() throws InterruptedException {
    AtomicBoolean isServing = new AtomicBoolean();
    AtomicInteger refusalCount = scriptOutage(isServing);
    try (FoldlakeClient other = cluster.connectClient(Duration.ofSeconds(5));
        var reader = other.openTable("t").openChangelogReader(ChangelogRequest.startAfter(0))) {
      assertThat(getIds(reader.readBatch().rows())).containsExactly(1L);
      while (refusalCount.get() < 2) {
        assertThat(reader.readBatch(Duration.ofMillis(1))).isNull();
      }
      Thread.sleep(6000);
      isServing.set(true);
      assertThat(getIds(reader.readBatch().rows())).containsExactly(2L);
    }
  }

  @Test
  void continuesAfterInterruptsDuringAnOutage() throws InterruptedException {
    AtomicBoolean isServing = new AtomicBoolean();
    AtomicInteger refusalCount = scriptOutage(isServing);
    try (var reader = table.openChangelogReader(ChangelogRequest.startAfter(0))) {
      assertThat(getIds(reader.readBatch().rows())).containsExactly(1L);
      while (refusalCount.get() < 4) {
        // A failure that is queued by then is taken without a wait, so the delay is interrupted.
        Thread.sleep(200);
        Thread.currentThread().interrupt();
        assertThatThrownBy(reader::readBatch).isInstanceOf(CancellationException.class);
        assertThat(Thread.interrupted()).isTrue();
        assertThat(reader.readBatch(Duration.ZERO)).isNull();
      }
      isServing.set(true);
      assertThat(getIds(reader.readBatch().rows())).containsExactly(2L);
    }
  }

  @Test
  @SuppressWarnings("LockOnNonEnclosingClassLiteral")
  void countsNoPauseOfTheProcess() throws InterruptedException {
    var policy = new RetryPolicy(Duration.ofSeconds(2));
    var failure = new CallFailure(null, "connection refused");
    // The lock stops the timer's thread, as a pause does.
    synchronized (ClientTimer.class) {
      assertThat(policy.recordFailure(failure)).isTrue();
      Thread.sleep(2500);
      assertThat(policy.recordFailure(failure)).isTrue();
    }
  }

  @Test
  void keepsAStreamWhoseHealthChecksWaitBehindItsData() {
    cluster.suspectedNodeIds = List.of();
    cluster.script =
        exchange -> {
          exchange.sendRows(IDS);
          Thread.sleep(Long.MAX_VALUE);
        };
    try (ChangelogReader reader = table.openChangelogReader(ChangelogRequest.startAfter(0))) {
      assertThat(getIds(reader.readBatch().rows())).isEqualTo(IDS);
      cluster.gateways.forEach(gateway -> gateway.proxy.delayConnections(Duration.ofSeconds(4)));
      assertThat(reader.readBatch(Duration.ofSeconds(5))).isNull();
    }
    assertThat(cluster.streamCount).hasValue(1);
  }

  @ParameterizedTest
  @CsvSource({"1:7:scan:0:0, 0", "1:7:scan:0:5, 5", "1:7:changes:7:5, 5"})
  void followerRepeatsABatchAfterAnAllocationFailure(String position, int deliveredCount) {
    cluster.script =
        exchange -> {
          boolean isScan = exchange.request.path("op").asText().equals("scan");
          exchange.sendRows(IDS, isScan ? "end_of_bucket" : "end_of_snapshot", isScan ? 0 : 8);
          Thread.sleep(Long.MAX_VALUE);
        };
    List<Long> ids = new ArrayList<>();
    BufferAllocator allocator = client.getAllocator();
    try (var follower =
        table.openFollower(FollowRequest.startAt("job", position).withBuckets(List.of(0)))) {
      allocator.setLimit(0);
      for (boolean isComplete = false; !isComplete; ) {
        try {
          FollowBatch batch = follower.readBatch(Duration.ofSeconds(20));
          assertThat(batch).isNotNull();
          ids.addAll(getIds(batch.rows()));
          isComplete = batch.isEndOfSnapshot();
        } catch (OutOfMemoryException e) {
          allocator.setLimit(allocator.getLimit() + (32 << 10));
        }
      }
    }
    assertThat(ids).isEqualTo(IDS.subList(deliveredCount, IDS.size()));
  }
}
