package io.foldlake.server.committer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class OwnerBalancerTest {
  private static final List<String> OWNERS = List.of("a", "a", "b", "b", "c", "c");
  private static final List<List<String>> REPLICAS = Collections.nCopies(6, List.of("a", "b", "c"));
  private static final Map<String, Integer> SLOW_A = Map.of("a", 600, "b", 150, "c", 100);

  private final OwnerBalancer balancer = new OwnerBalancer(0);
  private long nowNanos;
  private int roundCount = 10;
  private boolean canRelieve;

  private List<String> runWindow(
      List<String> owners, List<List<String>> replicas, Map<String, Integer> prepareMillis) {
    for (int round = 0; round < roundCount; round++) {
      prepareMillis.forEach(
          (owner, millis) -> balancer.recordPrepareTime(owner, millis * 1_000_000L));
    }
    nowNanos += 10_000_000_000L;
    balancer.planMoves(owners, replicas, _ -> canRelieve, nowNanos);
    return balancer.applyMoves(OWNERS, _ -> true);
  }

  @Test
  void movesOneBucketToTheFastestReplicaAfterTwoSlowWindows() {
    assertThat(runWindow(OWNERS, REPLICAS, SLOW_A)).isEqualTo(OWNERS);
    List<String> moved = runWindow(OWNERS, REPLICAS, SLOW_A);
    assertThat(moved).containsExactly("c", "a", "b", "b", "c", "c");
    // Nothing else moves during the preload, and an owner keeps its last bucket.
    for (List<String> owners : List.of(OWNERS, OWNERS, moved, moved, moved)) {
      assertThat(runWindow(owners, REPLICAS, SLOW_A)).isEqualTo(moved);
    }
    assertThat(balancer.applyMoves(OWNERS, owner -> !owner.equals("c"))).isEqualTo(OWNERS);
  }

  @Test
  void extendsTheWindowForSlowRounds() {
    roundCount = 2;
    for (int window = 0; window < 7; window++) {
      assertThat(runWindow(OWNERS, REPLICAS, SLOW_A)).isEqualTo(OWNERS);
    }
    assertThat(runWindow(OWNERS, REPLICAS, SLOW_A)).startsWith("c", "a");
  }

  @Test
  void leavesSlowOwnerHalfOfAnEvenShare() {
    List<String> initial =
        List.of("a", "a", "a", "a", "b", "b", "b", "b", "c", "c", "c", "c", "d", "d", "d", "d");
    List<String> owners = initial;
    for (int window = 0; window < 10; window++) {
      for (int round = 0; round < 10; round++) {
        Set.copyOf(initial)
            .forEach(owner ->
                balancer.recordPrepareTime(owner, owner.equals("a") ? 900_000_000 : 100_000_000));
      }
      nowNanos += 10_000_000_000L;
      balancer.planMoves(
          owners,
          Collections.nCopies(initial.size(), List.of("a", "b", "c", "d")),
          _ -> false,
          nowNanos);
      owners = balancer.applyMoves(initial, _ -> true);
    }
    assertThat(Collections.frequency(owners, "a")).isEqualTo(2);
  }

  @Test
  void movesNothingWhileRelaysCanHelp() {
    canRelieve = true;
    for (int window = 0; window < 4; window++) {
      assertThat(runWindow(OWNERS, REPLICAS, SLOW_A)).isEqualTo(OWNERS);
    }
  }

  @Test
  void ignoresSmallDifferencesAndOwnersWithoutAFasterReplica() {
    for (int window = 0; window < 3; window++) {
      assertThat(runWindow(OWNERS, REPLICAS, Map.of("a", 60, "b", 15, "c", 10))).isEqualTo(OWNERS);
    }
    for (int window = 0; window < 3; window++) {
      assertThat(runWindow(OWNERS, Collections.nCopies(6, List.of("a", "d")), SLOW_A))
          .isEqualTo(OWNERS);
    }
  }
}
