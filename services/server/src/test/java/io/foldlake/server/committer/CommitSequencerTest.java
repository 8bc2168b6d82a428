package io.foldlake.server.committer;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.runtime.SystemScheduler;
import io.foldlake.server.ServerSettings;
import io.foldlake.server.api.CommitResult;
import io.foldlake.server.protocol.CommitterProtocol;
import io.foldlake.server.protocol.OwnerProtocol;
import io.foldlake.store.MemoryObjectStore;
import io.foldlake.table.metadata.SnapshotDelta;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CommitSequencerTest {
  private static final long MAX_BYTES = 1 << 20;

  @AutoClose private final SystemScheduler scheduler = new SystemScheduler();
  private final CommitterFixture table = new CommitterFixture(scheduler, new MemoryObjectStore());
  private final Set<String> suspectedNodeIds = new HashSet<>();
  private boolean hasDiskSpace = true;
  private final CommitSequencer sequencer =
      new CommitSequencer(
          table.clock.createScheduler(),
          table.term,
          new CommitSequencer.Environment(
              suspectedNodeIds::contains, () -> hasDiskSpace, () -> 0, () -> {}),
          table.head,
          ServerSettings.createDefault(1L << 30, 2));

  private PendingCommit submitCommit(String gatewayNodeId, String writerId, long sequence) {
    PendingCommit commit = table.createCommit(gatewayNodeId, writerId, sequence);
    sequencer.enqueueCommits(List.of(commit));
    return commit;
  }

  private @Nullable CommitGroup tryCloseGroup() {
    sequencer.collectArrivals(table.clock.getNanoTime());
    return sequencer.closeGroup(table.head, MAX_BYTES, table.clock.getNanoTime());
  }

  private CommitGroup closeGroup() {
    return requireNonNull(tryCloseGroup());
  }

  private void publishGroup(CommitGroup group) {
    var delta =
        new SnapshotDelta(
            0, List.of(), List.of(), group.createWriterCommits(table.head.getSnapshotId() + 1));
    table.head = table.log.writeSnapshot(table.head, delta, 0, CommitterFixture.TERM).snapshot();
    sequencer.acknowledgeGroup(group, table.head.getSnapshotId());
    sequencer.finishGroup(group, true);
  }

  @Test
  void wakesCommitterOnlyForFirstCommitOfGroup() {
    for (long sequence = 1; sequence <= 2; sequence++) {
      var firstSignal = table.term.getWakeup().renewSignal();
      submitCommit("g1", "a", sequence);
      assertThat(firstSignal).isDone();
      var secondSignal = table.term.getWakeup().renewSignal();
      submitCommit("g2", "b", sequence);
      assertThat(secondSignal).isNotDone();
      publishGroup(closeGroup());
    }
  }

  @Test
  void ordersCommitsByGatewayAndThenByArrival() {
    PendingCommit first = submitCommit("n2", "a", 1);
    PendingCommit second = submitCommit("n1", "b", 1);
    PendingCommit third = submitCommit("n2", "a", 2);

    publishGroup(closeGroup());

    assertThat(Stream.of(second, first, third).map(table::findOutcome))
        .containsExactly(
            new CommitResult(1, 0, false),
            new CommitResult(1, 1, false),
            new CommitResult(1, 2, false));
    assertThat(sequencer.getNanosUntilGroup(MAX_BYTES)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void answersRepetitionAndGapFromPublishedHistory() {
    submitCommit("n1", "a", 1);
    publishGroup(closeGroup());
    PendingCommit repetition = submitCommit("n2", "a", 1);
    PendingCommit gap = submitCommit("n2", "a", 3);

    assertThat(closeGroup().getCommits()).isEmpty();

    assertThat(table.findOutcome(repetition)).isEqualTo(new CommitResult(1, 0, true));
    assertThat(table.findOutcome(gap)).isEqualTo(ErrorCode.SEQUENCE_GAP);
  }

  @Test
  void givesNoHistoryAnswerAfterTermHasEnded() {
    PendingCommit gap = submitCommit("n1", "a", 2);
    table.storedState = CommitterFixture.createState("orders", CommitterFixture.TERM + 1, 0, null);

    assertThat(tryCloseGroup()).isNull();
    sequencer.closeSequencer();

    assertThat(table.findOutcome(gap)).isEqualTo(ErrorCode.TEMPORARILY_REFUSED);
  }

  @Test
  void refusesCommitOnlyAfterItFailedAlone() {
    PendingCommit valid = submitCommit("n1", "a", 1);
    PendingCommit overflowing = submitCommit("n1", "b", 1);
    CommitGroup both = closeGroup();
    sequencer.isolateOrRefuseCommit(
        both, new OwnerProtocol.Refusal(1, ErrorCode.INVALID_ARGUMENT, "overflow"));
    sequencer.finishGroup(both, false);

    publishGroup(closeGroup());
    assertThat(table.findOutcome(valid)).isEqualTo(new CommitResult(1, 0, false));
    assertThat(table.findOutcome(overflowing)).isNull();

    sequencer.isolateOrRefuseCommit(
        closeGroup(), new OwnerProtocol.Refusal(0, ErrorCode.INVALID_ARGUMENT, "overflow"));
    assertThat(table.findOutcome(overflowing)).isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void failsLaterCommitsOfFailedWriterAndRepeatsOthersWithoutArrivals() {
    submitCommit("n1", "a", 1);
    PendingCommit other = submitCommit("n1", "b", 1);
    PendingCommit successor = submitCommit("n1", "a", 2);
    CommitGroup group = closeGroup();
    submitCommit("n1", "c", 1);

    sequencer.failCommits(
        group,
        List.of(
            new OwnerProtocol.CommitFailure(new int[] {0}, ErrorCode.DATA_UNAVAILABLE, "lost")));
    sequencer.finishGroup(group, false);

    assertThat(table.findOutcome(successor)).isEqualTo(ErrorCode.TEMPORARILY_REFUSED);
    assertThat(closeGroup().getCommits()).containsExactly(other);
  }

  @Test
  void keepsCommitInFlightWhoseGatewayIsSuspected() {
    PendingCommit inFlight = submitCommit("n1", "a", 1);
    CommitGroup first = closeGroup();
    suspectedNodeIds.add("n1");
    PendingCommit other = submitCommit("n2", "b", 1);

    assertThat(closeGroup().getCommits()).containsExactly(other);
    publishGroup(first);

    assertThat(table.findOutcome(inFlight)).isEqualTo(new CommitResult(1, 0, false));
  }

  @Test
  void checksBaseOfRestoreOnlyAfterRoundsInFlight() {
    submitCommit("n1", "a", 1);
    CommitGroup first = closeGroup();
    PendingCommit restore =
        table.createCommit(
            "n1",
            table
                .createDescriptor("b", 1)
                .withRestore(0, new CommitterProtocol.RestoreCondition(0, 1)));
    sequencer.enqueueCommits(List.of(restore));

    assertThat(tryCloseGroup()).isNull();
    publishGroup(first);

    assertThat(closeGroup().getCommits()).isEmpty();
    assertThat(table.findOutcome(restore)).isEqualTo(ErrorCode.TEMPORARILY_REFUSED);
  }

  @Test
  void refusesCommitsOfSuspectedGateway() {
    PendingCommit lost = submitCommit("n1", "a", 1);
    PendingCommit other = submitCommit("n2", "b", 1);
    suspectedNodeIds.add("n1");

    assertThat(closeGroup().getCommits()).containsExactly(other);
    assertThat(table.findOutcome(lost)).isEqualTo(ErrorCode.TEMPORARILY_REFUSED);
  }

  @Test
  void reportsBackpressureAfterFiveSecondsWithoutDiskSpace() {
    PendingCommit commit = submitCommit("n1", "a", 1);
    hasDiskSpace = false;
    sequencer.finishGroup(closeGroup(), false);
    table.clock.advanceMillis(4999);
    sequencer.finishGroup(closeGroup(), false);
    assertThat(table.findOutcome(commit)).isNull();

    table.clock.advanceMillis(1);
    closeGroup();

    assertThat(table.findOutcome(commit)).isEqualTo(ErrorCode.BACKPRESSURE);
  }
}
