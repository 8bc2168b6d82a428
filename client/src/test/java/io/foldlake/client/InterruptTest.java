package io.foldlake.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.common.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Calls with an effect whose thread is interrupted while a gateway has their request. */
class InterruptTest extends ScriptedClusterTest {
  private final AtomicInteger attemptCount = new AtomicInteger();

  @AfterEach
  void clearInterrupt() {
    var unused = Thread.interrupted();
  }

  @Test
  void repeatsAnUnansweredActionUntilItHasAnOutcome() {
    Thread caller = Thread.currentThread();
    for (Runnable update :
        List.<Runnable>of(
            () -> table.restoreTable(1),
            () -> table.alterTable(List.of(TableChange.addColumn("x", "int8"))))) {
      attemptCount.set(0);
      cluster.isActionLost =
          type -> {
            if (!List.of("restore_table", "alter_table").contains(type)
                || attemptCount.incrementAndGet() > 1) {
              return false;
            }
            interruptThread(caller);
            return true;
          };
      update.run();
      assertThat(Thread.interrupted()).isTrue();
      assertThat(attemptCount).hasValue(2);
    }
  }

  @Test
  void repeatsNoRefusedAction() {
    Thread caller = Thread.currentThread();
    cluster.findActionError =
        type -> {
          if (!type.equals("restore_table")) {
            return null;
          }
          attemptCount.incrementAndGet();
          interruptThread(caller);
          return "BACKPRESSURE: refused";
        };
    assertThatThrownBy(() -> table.restoreTable(1)).isInstanceOf(CancellationException.class);
    assertThat(Thread.interrupted()).isTrue();
    assertThat(attemptCount).hasValue(1);
  }

  @Test
  void returnsTheResultOfASentCommit() {
    Thread caller = Thread.currentThread();
    cluster.script =
        exchange -> {
          var unused = exchange.input.next();
          if (exchange.attempt == 0) {
            interruptThread(caller);
            throw new IllegalStateException("the reply is lost");
          }
          exchange.acknowledgeCommit(1, true);
        };
    try (TableWriter writer = table.openWriter()) {
      assertThat(commitRow(writer).snapshotId()).isEqualTo(101);
      assertThat(Thread.interrupted()).isTrue();
    }
  }

  @Test
  void reportsTheRefusalOfAnInterruptedCommit() {
    Thread caller = Thread.currentThread();
    cluster.script =
        exchange -> {
          var unused = exchange.readIds();
          interruptThread(caller);
          throw new IllegalStateException("BACKPRESSURE: refused");
        };
    try (TableWriter writer = table.openWriter()) {
      assertErrorCode(ErrorCode.BACKPRESSURE, () -> commitRow(writer));
      assertThat(Thread.interrupted()).isTrue();
    }
    assertThat(cluster.streamCount).hasValue(1);
  }

  @Test
  void failsTheWriterIfACommitIsRefusedAfterASecondInterrupt() {
    Thread caller = Thread.currentThread();
    CountDownLatch callEnd = new CountDownLatch(1);
    cluster.script =
        exchange -> {
          var unused = exchange.readIds();
          interruptThread(caller);
          interruptThread(caller);
          callEnd.await();
          throw new IllegalStateException("INVALID_ARGUMENT: refused");
        };
    TableWriter writer = table.openWriter();
    assertErrorCode(ErrorCode.COMMIT_UNKNOWN, () -> commitRow(writer));
    assertThat(Thread.interrupted()).isTrue();
    callEnd.countDown();
    assertErrorCode(ErrorCode.INVALID_ARGUMENT, writer::close);
  }

  @Test
  void sendsNoCommitOfAnInterruptedThread() {
    cluster.script = exchange -> exchange.acknowledgeCommit(1, false);
    try (TableWriter writer = table.openWriter()) {
      Thread.currentThread().interrupt();
      assertThatThrownBy(() -> commitRow(writer)).isInstanceOf(CancellationException.class);
      assertThat(Thread.interrupted()).isTrue();
    }
    assertThat(cluster.streamCount).hasValue(0);
  }

  private CommitResult commitRow(TableWriter writer) {
    try (var rows = ScriptedCluster.createRows(client, List.of(1L))) {
      return writer.commitRows(rows);
    }
  }

  /** Returns once the thread has cleared its interrupt status and waits again, or after 5 s. */
  private static void interruptThread(Thread thread) {
    thread.interrupt();
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(5).toNanos();
    do {
      LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
    } while ((thread.isInterrupted() || thread.getState() != Thread.State.WAITING)
        && System.nanoTime() - deadlineNanos < 0);
  }
}
