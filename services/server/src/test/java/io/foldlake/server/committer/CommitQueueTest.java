package io.foldlake.server.committer;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.runtime.SystemScheduler;
import io.foldlake.server.ServerSettings;
import io.foldlake.store.MemoryObjectStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs writers and rounds in steps of a millisecond, and counts the snapshots. */
class CommitQueueTest {
  @AutoClose private final SystemScheduler scheduler = new SystemScheduler();
  private final CommitterFixture table = new CommitterFixture(scheduler, new MemoryObjectStore());
  private final CommitQueue queue =
      new CommitQueue(table.clock.getNanoTime(), ServerSettings.GROUP_INTERVAL, Long.MAX_VALUE);
  private final Map<String, Long> sentSequences = new HashMap<>();
  private final Map<String, Long> answeredSequences = new HashMap<>();
  private List<PendingCommit> group = List.of();
  private int ownerCount = 1;
  private long nowMillis;
  private long closeMillis;

  private void sendCommit(String writerId) {
    long sequence = sentSequences.merge(writerId, 1L, Long::sum);
    queue.addCommits(
        List.of(table.createCommit("n1", writerId, sequence)), table.clock.getNanoTime());
  }

  /** Sends {@code commitCount} commits if all earlier ones of the writer are answered. */
  private void sendAfterAnswers(String writerId, int commitCount) {
    if (sentSequences
        .getOrDefault(writerId, 0L)
        .equals(answeredSequences.getOrDefault(writerId, 0L))) {
      for (int index = 0; index < commitCount; index++) {
        sendCommit(writerId);
      }
    }
  }

  /** Four writers send 80 commits a second, each {@code offsetMillis} after the previous writer. */
  private void sendOnSchedule(int offsetMillis) {
    for (int index = 0; index < 4; index++) {
      if (nowMillis % 50 == (long) index * offsetMillis) {
        sendCommit("scheduled" + index);
      }
    }
  }

  private int countSnapshotsInOneSecond(int roundMillis, Runnable writers) {
    int snapshotCount = 0;
    for (int step = 0; step < 1000; step++, nowMillis++) {
      table.clock.advanceMillis(1);
      if (!group.isEmpty() && nowMillis >= closeMillis + roundMillis) {
        group.forEach(commit ->
            answeredSequences.put(
                commit.getDescriptor().writerId(), commit.getDescriptor().sequence()));
        group = List.of();
        queue.recordCost((nowMillis - closeMillis) * ownerCount * 1_000_000);
        queue.recordAnswers();
        snapshotCount++;
      }
      writers.run();
      if (group.isEmpty()
          && queue.getNanosUntilClose(table.clock.getNanoTime(), Long.MAX_VALUE) <= 0) {
        group = queue.takeArrivals(table.clock.getNanoTime());
        closeMillis = nowMillis;
      }
    }
    return snapshotCount;
  }

  private int measureSnapshotRate(int roundMillis, Runnable writers) {
    for (int second = 0; second < 3; second++) {
      var _ = countSnapshotsInOneSecond(roundMillis, writers);
    }
    return countSnapshotsInOneSecond(roundMillis, writers);
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 8", "12, 1, 8", "1, 3, 5", "12, 3, 5"})
  void setsSnapshotRateFromCostWhateverTheEarlierRounds(
      int offsetMillis, int owners, int expectedRate) {
    ownerCount = owners;
    for (int earlierRoundMillis : List.of(300, 1)) {
      var _ = measureSnapshotRate(earlierRoundMillis, () -> sendOnSchedule(offsetMillis));
      assertThat(measureSnapshotRate(15, () -> sendOnSchedule(offsetMillis)))
          .isBetween(expectedRate, expectedRate + 1);
    }
  }

  @Test
  void closesFirstGroupOfIdleTableAtOnce() {
    var _ = measureSnapshotRate(100, () -> sendOnSchedule(12));
    assertThat(measureSnapshotRate(100, () -> {})).isZero();
    sendCommit("a");
    assertThat(queue.getNanosUntilClose(table.clock.getNanoTime(), Long.MAX_VALUE)).isNotPositive();
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 100", "20, 1, 100", "1, 20, 45"})
  void doesNotPaceWritersThatWaitForAnswers(int writerCount, int commitCount, int expectedRate) {
    var _ = measureSnapshotRate(100, () -> sendOnSchedule(12));
    Runnable writers =
        () -> {
          for (int index = 0; index < writerCount; index++) {
            sendAfterAnswers("waiting" + index, commitCount);
          }
        };
    assertThat(measureSnapshotRate(10, writers)).isBetween(expectedRate, expectedRate + 1);
  }

  @Test
  void doesNotPaceClientWithNewWriterIdForEachCommit() {
    Runnable client =
        () -> {
          if (sentSequences.equals(answeredSequences)) {
            sendCommit("writer" + nowMillis);
          }
        };
    assertThat(measureSnapshotRate(10, client)).isEqualTo(100);
  }

  @Test
  void doesNotPaceWaitingWriterBesideOccasionalOne() {
    Runnable writers =
        () -> {
          sendAfterAnswers("waiting", 1);
          if (nowMillis % 205 == 0) {
            sendCommit("occasional");
          }
        };
    // Each of five occasional commits causes two pauses of 12 ms.
    assertThat(measureSnapshotRate(10, writers)).isGreaterThanOrEqualTo((1000 - 5 * 2 * 12) / 10);
  }
}
