package io.foldlake.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Calls of several requests that are interrupted after one of them can have taken effect. */
class InterruptedFollowUpTest extends ScriptedClusterTest {
  private final AtomicInteger attemptCount = new AtomicInteger();

  @AfterEach
  void clearInterrupt() {
    var unused = Thread.interrupted();
  }

  @Test
  void returnsTheWriterOfAnAppliedTakeover() {
    Thread caller = Thread.currentThread();
    CompletableFuture<Boolean> callEnd = new CompletableFuture<>();
    cluster.isActionLost =
        type -> {
          if (type.equals("resume_writer")) {
            caller.interrupt();
          }
          return type.equals("locate_buckets") && callEnd.join();
        };
    // With several known nodes, a new writer waits for the locations of the buckets.
    while (!table.getPool().hasSeveralNodes()) {
      table.describeTable();
    }
    try (TableWriter writer = table.resumeWriter("job")) {
      assertThat(writer.getWriterId()).isEqualTo("job");
      assertThat(Thread.interrupted()).isTrue();
    } finally {
      callEnd.complete(true);
    }
    assertThat(cluster.writerEpoch).hasValue(1);
  }

  @Test
  void finishesATakeoverWhoseReplyWasLost() {
    Thread caller = Thread.currentThread();
    cluster.isActionLost =
        type -> {
          if (!type.equals("resume_writer") || attemptCount.incrementAndGet() > 1) {
            return false;
          }
          cluster.writerEpoch.incrementAndGet();
          caller.interrupt();
          return true;
        };
    try (TableWriter writer = table.resumeWriter("job")) {
      assertThat(writer.getWriterId()).isEqualTo("job");
      assertThat(Thread.interrupted()).isTrue();
    }
    assertThat(cluster.writerEpoch).hasValue(2);
  }

  @Test
  void cancelsATakeoverThatHadNoEffect() {
    Thread caller = Thread.currentThread();
    cluster.writerEpoch.set(1);
    cluster.isActionLost =
        type -> {
          if (type.equals("resume_writer")) {
            caller.interrupt();
          }
          return false;
        };
    assertThatThrownBy(() -> table.resumeWriter("job")).isInstanceOf(CancellationException.class);
    assertThat(Thread.interrupted()).isTrue();
    assertThat(cluster.writerEpoch).hasValue(1);
  }

  @Test
  void repeatsTheInterruptedReadAfterAnAlteration() {
    Thread caller = Thread.currentThread();
    cluster.isActionLost =
        type -> {
          if (!type.equals("describe_table") || attemptCount.incrementAndGet() > 1) {
            return false;
          }
          caller.interrupt();
          return true;
        };
    assertThat(table.alterTable(List.of(TableChange.addColumn("x", "int8")))).isEqualTo(7);
    assertThat(Thread.interrupted()).isTrue();
  }
}
