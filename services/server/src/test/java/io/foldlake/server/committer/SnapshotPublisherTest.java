package io.foldlake.server.committer;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.Coordinator;
import io.foldlake.coordinator.TableState;
import io.foldlake.runtime.SystemScheduler;
import io.foldlake.store.MemoryObjectStore;
import io.foldlake.table.metadata.SnapshotDelta;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SnapshotPublisherTest {
  private final FoldlakeException timeout =
      new FoldlakeException(ErrorCode.TEMPORARILY_REFUSED, "timeout");

  @AutoClose private final SystemScheduler scheduler = new SystemScheduler();
  private final MemoryObjectStore store = new MemoryObjectStore();
  private final CommitterFixture table = new CommitterFixture(scheduler, store);
  private final PendingCommit commit = table.createCommit("n1", "a", 1);
  private Runnable copyCatalog = () -> {};
  private Function<String, TableState> updateHead =
      manifest -> CommitterFixture.createState("orders", CommitterFixture.TERM, 1, manifest);
  private final SnapshotPublisher publisher =
      new SnapshotPublisher(scheduler, createCoordinator(), table.log, table.term);

  private Coordinator createCoordinator() {
    return (Coordinator)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Coordinator.class},
            (_, method, arguments) -> {
              if (method.getName().equals("updateHead")) {
                return updateHead.apply((String) arguments[3]);
              }
              copyCatalog.run();
              return null;
            });
  }

  private SnapshotPublisher.Outcome publishSnapshot() {
    return publisher
        .startPublication(
            table.head,
            new SnapshotDelta(0, List.of(), List.of(), List.of()),
            List.of(commit),
            null,
            new RoundTimer(scheduler, scheduler.getNanoTime()))
        .join();
  }

  @Test
  void publishesStoredManifest() {
    var published = (SnapshotPublisher.Published) publishSnapshot();

    assertThat(store.list("t1")).containsExactly(published.state().headManifest());
    assertThat(publisher.isOrphanFloorHeld()).isFalse();
  }

  @Test
  void holdsOrphanFloorAfterRefusalAndNeverRefusesItsCommits() {
    updateHead = _ -> table.storedState;

    assertThat(publishSnapshot()).isInstanceOf(SnapshotPublisher.Refused.class);
    commit.failCommit(ErrorCode.TEMPORARILY_REFUSED, "stopped");

    assertThat(publisher.isOrphanFloorHeld()).isTrue();
    assertThat(table.findOutcome(commit)).isEqualTo(ErrorCode.COMMIT_UNKNOWN);
  }

  @Test
  void reportsUnknownOutcomeIfReplyIsLost() {
    updateHead =
        _ -> {
          throw timeout;
        };

    assertThat(publishSnapshot()).isInstanceOf(SnapshotPublisher.Unknown.class);
  }

  @Test
  void reportsUnknownOutcomeAndStopsIfSuccessorMovedHead() {
    updateHead = _ -> CommitterFixture.createState("orders", CommitterFixture.TERM + 1, 2, "other");

    assertThat(publishSnapshot()).isInstanceOf(SnapshotPublisher.Unknown.class);
    assertThat(table.term.isStopping()).isTrue();
  }

  @Test
  void writesNoManifestBeforeCatalogCopyOfTerm() {
    copyCatalog =
        () -> {
          throw timeout;
        };

    assertThat(publishSnapshot()).isEqualTo(new SnapshotPublisher.WriteFailed(timeout));
    commit.failCommit(ErrorCode.TEMPORARILY_REFUSED, "stopped");

    assertThat(store.list("t1")).isEmpty();
    assertThat(table.findOutcome(commit)).isEqualTo(ErrorCode.TEMPORARILY_REFUSED);
  }
}
