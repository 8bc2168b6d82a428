package io.foldlake.server;

import io.foldlake.rpc.RpcMethod;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The latest rounds that this node has published as a committer, by table. Thread-safe. */
public final class RoundHistory {
  /** The request is a table id. */
  public static final RpcMethod<String, Summary> SUMMARIZE =
      new RpcMethod<>("committer.summarizeRounds", String.class, Summary.class);

  static final int MAX_ROUND_COUNT = 100;
  static final int MAX_SLOW_ROUND_COUNT = 8;
  private static final long SLOW_ROUND_MICROS = 1_000_000;

  /**
   * @param timeMillis the snapshot's timestamp
   * @param microsByStage in the order of the stages
   */
  public record Round(
      long snapshotId,
      long timeMillis,
      long totalMicros,
      String slowestOwner,
      String slowestStage,
      Map<String, Long> microsByStage) {
    public boolean exceedsThreshold() {
      return totalMicros > SLOW_ROUND_MICROS;
    }

    public Round withTimeMillis(long newTimeMillis) {
      return new Round(
          snapshotId, newTimeMillis, totalMicros, slowestOwner, slowestStage, microsByStage);
    }
  }

  /**
   * @param microsByStage the sums over the latest {@code roundCount} rounds
   * @param slowRounds newest first; they can be older than those rounds
   */
  public record Summary(int roundCount, Map<String, Long> microsByStage, List<Round> slowRounds) {}

  private record TableRounds(Deque<Round> latest, Deque<Round> slow) {
    TableRounds() {
      this(new ArrayDeque<>(), new ArrayDeque<>());
    }
  }

  private final Map<String, TableRounds> roundsByTableId = new HashMap<>();

  public synchronized void addRound(String tableId, Round round) {
    TableRounds rounds = roundsByTableId.computeIfAbsent(tableId, _ -> new TableRounds());
    prependRound(rounds.latest(), round, MAX_ROUND_COUNT);
    if (round.exceedsThreshold()) {
      prependRound(rounds.slow(), round, MAX_SLOW_ROUND_COUNT);
    }
  }

  private static void prependRound(Deque<Round> rounds, Round round, int maxCount) {
    rounds.addFirst(round);
    if (rounds.size() > maxCount) {
      rounds.removeLast();
    }
  }

  public synchronized Summary summarizeRounds(String tableId) {
    TableRounds rounds = roundsByTableId.getOrDefault(tableId, new TableRounds());
    Map<String, Long> microsByStage = new LinkedHashMap<>();
    for (Round round : rounds.latest()) {
      round
          .microsByStage()
          .forEach((stage, micros) -> microsByStage.merge(stage, micros, Long::sum));
    }
    return new Summary(rounds.latest().size(), microsByStage, List.copyOf(rounds.slow()));
  }

  public synchronized void releaseTable(String tableId) {
    roundsByTableId.remove(tableId);
  }
}
