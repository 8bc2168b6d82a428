package io.foldlake.server.committer;

import io.foldlake.runtime.Scheduler;
import io.foldlake.server.ServerCounters;
import io.foldlake.server.protocol.OwnerProtocol;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Divides the time of one attempt, from the close of its group to the head update, into stages. */
final class RoundTimer {
  private static final Logger LOG = LoggerFactory.getLogger(RoundTimer.class);
  private static final long SLOW_ROUND_MICROS = 1_000_000;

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

  void finishPrepare(PrepareRound.Result result) {
    finishStage(Stage.CALL);
    PrepareRound.OwnerTimes slowest = result.slowestOwner();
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
  void reportRound(ServerCounters counters, String tableName, long snapshotId) {
    long totalMicros = microsByStage.values().stream().mapToLong(Long::longValue).sum();
    counters.addCount("snapshots", 1);
    counters.addCount("snapshot_us", totalMicros);
    microsByStage.forEach(
        (stage, micros) -> counters.addCount("round_" + stage.getLabel() + "_us", micros));
    boolean isSlow = totalMicros > SLOW_ROUND_MICROS;
    if (!isSlow && !LOG.isDebugEnabled()) {
      return;
    }
    Stage slowestStage =
        Collections.max(microsByStage.entrySet(), Map.Entry.comparingByValue()).getKey();
    if (isSlow) {
      counters.addCount("slow_" + slowestStage.getLabel() + "_rounds", 1);
    }
    LOG.atLevel(isSlow ? Level.INFO : Level.DEBUG)
        .log(
            "table={} snapshot_id={} took round_ms={}: slowest_stage={} slowest_owner={} {}",
            tableName,
            snapshotId,
            totalMicros / 1000,
            slowestStage.getLabel(),
            slowestOwner,
            microsByStage.entrySet().stream()
                .map(entry -> entry.getKey().getLabel() + "_ms=" + entry.getValue() / 1000)
                .collect(Collectors.joining(" ")));
  }
}
