package io.foldlake.flink.sink;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.api.common.state.BroadcastState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.OperatorStateStore;
import org.apache.flink.api.common.typeinfo.Types;

/**
 * The statement ids of each plan that a merge's state has been used with. Of two ids in one plan,
 * neither is an edit of the other.
 */
final class StatementHistory {
  private static final int STATE_VERSION = 3;

  private final List<Integer> currentIds;
  private final List<Set<Integer>> idsOfPlans = new ArrayList<>();

  /** Reads the history from {@code store}, and adds the plan of {@code currentIds} to it. */
  StatementHistory(
      OperatorStateStore store, List<Integer> currentIds, UnaryOperator<Integer> upgradeId)
      throws Exception {
    this.currentIds = currentIds;
    BroadcastState<String, Integer> state =
        store.getBroadcastState(new MapStateDescriptor<>("statement-ids", Types.STRING, Types.INT));
    state.put(
        currentIds.stream().sorted().map(String::valueOf).collect(Collectors.joining(",")),
        STATE_VERSION);
    for (Map.Entry<String, Integer> plan : state.entries()) {
      if (plan.getValue() != STATE_VERSION) {
        throw new IllegalStateException(
            "The state of StatementMerge has version=%d, expected version=%d"
                .formatted(plan.getValue(), STATE_VERSION));
      }
      idsOfPlans.add(
          Stream.of(plan.getKey().split(",", -1))
              .map(Integer::valueOf)
              .map(upgradeId)
              .collect(Collectors.toSet()));
    }
  }

  boolean haveRunTogether(int firstId, int secondId) {
    return idsOfPlans.stream().anyMatch(ids -> ids.contains(firstId) && ids.contains(secondId));
  }

  /** Returns whether no current statement is {@code statementId} or can be an edit of it. */
  boolean isRemoved(int statementId) {
    return !currentIds.contains(statementId)
        && currentIds.stream().allMatch(currentId -> haveRunTogether(currentId, statementId));
  }
}
