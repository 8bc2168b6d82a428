package io.foldlake.server.committer;

import io.foldlake.runtime.Scheduler;
import io.foldlake.server.RoundHistory;
import io.foldlake.server.ServerCounters;
import io.foldlake.server.protocol.OwnerProtocol;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Divides the time of one attempt, from the close of its group to the head update, into stages. */
final class RoundTimer {
  private static final Logger LOG = LoggerFactory.getLogger(RoundTimer.class);

  /** The first four are those of the owner that answered last. */
  enum Stage {
    /**
     * The time of the prepare outside that owner: its messages, and any earlier owner's failure.
     */
    CALL,
    FETCH,
    APPLY,
    STORE,
    MANIFEST,
    HEAD_UPDATE;

    String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final Scheduler scheduler;
  private final Map<Stage, Long> microsByStage = new EnumMap<>(Stage.class);
  private String slowestOwner = "none";
  private long stageStartNanos;

  RoundTimer(Scheduler scheduler, long closeNanos) {
    this.scheduler = scheduler;
    stageStartNanos = closeNanos;
  }

  void finishPrepare(PrepareOutcome.Prepared result) {
    finishStage(Stage.CALL);
    PrepareOutcome.OwnerTimes slowest = result.slowestOwner();
    if (slowest != null) {
      OwnerProtocol.StageTimes times = slowest.times();
      slowestOwner = slowest.nodeId();
      microsByStage.put(Stage.FETCH, times.fetchMicros());
      microsByStage.put(Stage.APPLY, times.applyMicros());
      microsByStage.put(Stage.STORE, times.storeMicros());
      microsByStage.merge(
          Stage.CALL,
          times.fetchMicros() + times.applyMicros() + times.storeMicros(),
          (total, inOwner) -> Math.max(0, total - inOwner));
    }
  }

  void finishStage(Stage stage) {
    long nowNanos = scheduler.getNanoTime();
    microsByStage.put(stage, (nowNanos - stageStartNanos) / 1000);
    stageStartNanos = nowNanos;
  }

  /**
   * Counts the stages of a published snapshot, and logs a round of over a second with its cause.
   */
  void reportRound(
      ServerCounters counters, String tableId, String tableName, long snapshotId, long timeMillis) {
    RoundHistory.Round round = describeRound(snapshotId, timeMillis);
    boolean isSlow = round.exceedsThreshold();
    counters.getRounds().addRound(tableId, round);
    counters.addCount("snapshots", 1);
    counters.addCount("snapshot_us", round.totalMicros());
    round
        .microsByStage()
        .forEach((stage, micros) -> {
          counters.addCount("round_" + stage + "_us", micros);
          // A counter that starts at 0 lets a scraper see its first increase.
          counters.addCount(
              "slow_" + stage + "_rounds", isSlow && stage.equals(round.slowestStage()) ? 1 : 0);
        });
    LOG.atLevel(isSlow ? Level.INFO : Level.DEBUG).log(() -> formatRound(tableName, round));
  }

  private RoundHistory.Round describeRound(long snapshotId, long timeMillis) {
    Map<String, Long> microsByLabel = new LinkedHashMap<>();
    for (Stage stage : Stage.values()) {
      microsByLabel.put(stage.getLabel(), microsByStage.getOrDefault(stage, 0L));
    }
    return new RoundHistory.Round(
        snapshotId,
        timeMillis,
        microsByLabel.values().stream().mapToLong(Long::longValue).sum(),
        slowestOwner,
        Collections.max(microsByLabel.entrySet(), Map.Entry.comparingByValue()).getKey(),
        microsByLabel);
  }

  static String formatRound(String tableName, RoundHistory.Round round) {
    return "table=%s snapshot_id=%d took round_ms=%d: slowest_stage=%s slowest_owner=%s %s"
        .formatted(
            tableName,
            round.snapshotId(),
            round.totalMicros() / 1000,
            round.slowestStage(),
            round.slowestOwner(),
            round.microsByStage().entrySet().stream()
                .map(entry -> entry.getKey() + "_ms=" + entry.getValue() / 1000)
                .collect(Collectors.joining(" ")));
  }
}
