package io.foldlake.server.committer;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.server.ManualClock;
import io.foldlake.server.RoundHistory;
import io.foldlake.server.ServerCounters;
import io.foldlake.server.protocol.OwnerProtocol.StageTimes;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundTimerTest {
  private final ManualClock clock = new ManualClock();
  private final ServerCounters counters = new ServerCounters();
  private long snapshotId;

  /** The owner {@code n7} reports the second to the fourth of {@code stageMillis}. */
  private void runRound(String tableId, long... stageMillis) {
    var times = new StageTimes(1000 * stageMillis[1], 1000 * stageMillis[2], 1000 * stageMillis[3]);
    runRound(
        tableId,
        new PrepareOutcome.Prepared(
            List.of(), List.of(), new PrepareOutcome.OwnerTimes("n7", times)),
        stageMillis[0] + stageMillis[1] + stageMillis[2] + stageMillis[3],
        stageMillis[4],
        stageMillis[5]);
  }

  private void runRound(
      String tableId,
      PrepareOutcome.Prepared result,
      long prepareMillis,
      long manifestMillis,
      long headUpdateMillis) {
    var timer = new RoundTimer(clock.createScheduler(), clock.getNanoTime());
    clock.advanceMillis(prepareMillis);
    timer.finishPrepare(result);
    clock.advanceMillis(manifestMillis);
    timer.finishStage(RoundTimer.Stage.MANIFEST);
    clock.advanceMillis(headUpdateMillis);
    timer.finishStage(RoundTimer.Stage.HEAD_UPDATE);
    timer.reportRound(counters, tableId, "orders", ++snapshotId, 0);
  }

  private RoundHistory.Summary summarizeRounds(String tableId) {
    return counters.getRounds().summarizeRounds(tableId);
  }

  @Test
  void addsTheStagesOfRoundsUpToTheirTime() {
    runRound("t", 1, 2, 3, 4, 5, 6);
    runRound("t", 10, 20, 30, 40, 50, 850);
    assertThat(counters.getCounts())
        .contains(
            entry("snapshots", 2L),
            entry("snapshot_us", 1_021_000L),
            entry("round_call_us", 11_000L),
            entry("round_fetch_us", 22_000L),
            entry("round_apply_us", 33_000L),
            entry("round_store_us", 44_000L),
            entry("round_manifest_us", 55_000L),
            entry("round_head_update_us", 856_000L),
            entry("slow_head_update_rounds", 0L));
    assertThat(summarizeRounds("t").slowRounds()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0,call", "1,fetch", "2,apply", "3,store", "4,manifest", "5,head_update"})
  void namesTheSlowestStageOfASlowRound(int stageIndex, String expectedStage) {
    long[] stageMillis = {160, 160, 160, 160, 160, 160};
    stageMillis[stageIndex] = 201;
    runRound("t", stageMillis);
    assertThat(summarizeRounds("t").slowRounds())
        .extracting(RoundHistory.Round::slowestStage)
        .containsExactly(expectedStage);
    assertThat(counters.getCounts())
        .containsEntry("slow_" + expectedStage + "_rounds", 1L)
        .extractingFromEntries(entry -> entry.getKey().startsWith("slow_") && entry.getValue() > 0)
        .containsOnlyOnce(true);
  }

  @Test
  void formatsTheLogLine() {
    runRound("t", 12, 30, 95, 1210, 41, 8);
    assertThat(RoundTimer.formatRound("orders", summarizeRounds("t").slowRounds().getFirst()))
        .isEqualTo(
            "table=orders snapshot_id=1 took round_ms=1396: slowest_stage=store slowest_owner=n7"
                + " call_ms=12 fetch_ms=30 apply_ms=95 store_ms=1210 manifest_ms=41"
                + " head_update_ms=8");
  }

  @Test
  void reportsARoundWithoutOwners() {
    runRound("t", PrepareOutcome.Prepared.EMPTY, 0, 1500, 1);
    RoundHistory.Round round = summarizeRounds("t").slowRounds().getFirst();
    assertThat(round.slowestOwner()).isEqualTo("none");
    assertThat(round.totalMicros()).isEqualTo(1_501_000);
  }

  @Test
  void keepsBoundedRoundsOfEachTable() {
    for (int index = 0; index < 20; index++) {
      runRound("t", 0, 0, 2000, 0, 0, 0);
    }
    for (int index = 0; index < 100; index++) {
      runRound("t", 0, 0, 3, 0, 0, 0);
      runRound("other", 0, 0, 500, 0, 0, 0);
    }
    RoundHistory.Summary summary = summarizeRounds("t");
    assertThat(summary.roundCount()).isEqualTo(100);
    assertThat(summary.microsByStage()).containsEntry("apply", 300_000L);
    assertThat(summary.slowRounds())
        .extracting(RoundHistory.Round::snapshotId)
        .containsExactly(20L, 19L, 18L, 17L, 16L, 15L, 14L, 13L);
    assertThat(summarizeRounds("unknown").roundCount()).isZero();
  }
}
