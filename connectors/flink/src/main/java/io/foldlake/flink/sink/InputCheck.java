package io.foldlake.flink.sink;

import io.foldlake.flink.UnrecoverableException;
import java.io.Serializable;
import org.apache.flink.api.common.state.BroadcastState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.OperatorStateStore;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.runtime.execution.Environment;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a restore in which the operators before a writer have other ids, and so no state or that
 * of other operators. Without a uid, an operator's id is a hash of its position and of its inputs'
 * ids, so the id of the first operator of the writer's chain stands for all before it.
 *
 * @param shapeHash of the operator kinds up to the last stateful one; covers an unchained writer
 * @param storesRows whether the result depends on state other than the sources' positions
 */
record InputCheck(String tableName, int shapeHash, boolean storesRows) implements Serializable {
  private static final String STATE_KEY = "id";

  static InputCheck createCheck(String tableName, PlanNode input) {
    PlanNode lastStateful = input;
    while (lastStateful.isStateless() && lastStateful.getInputs().size() == 1) {
      lastStateful = lastStateful.getInputs().get(0);
    }
    return new InputCheck(
        tableName,
        formatShape(lastStateful).hashCode(),
        input.containsNode(node ->
            node.computesUpdates() || node.hasKind("Join", "MultiJoin", "SinkMaterializer")));
  }

  private static String formatShape(PlanNode node) {
    return node.isSource()
        ? "Source"
        : node.getKind() + node.getInputs().stream().map(InputCheck::formatShape).toList();
  }

  /**
   * Compares the input with the one in {@code store}, and stores it.
   *
   * @param continuedCheckpoint where the writer's state comes from, if that is known
   */
  void checkInput(
      OperatorStateStore store,
      Environment environment,
      boolean isChained,
      @Nullable StoredCheckpoint continuedCheckpoint)
      throws Exception {
    BroadcastState<String, String> state =
        store.getBroadcastState(new MapStateDescriptor<>("input-v1", Types.STRING, Types.STRING));
    OperatorID chainId = OperatorID.fromJobVertexID(environment.getJobVertexId());
    String inputId = (isChained ? chainId.toHexString() : "") + "/" + shapeHash;
    boolean isChanged =
        state.contains(STATE_KEY)
            ? !inputId.equals(state.get(STATE_KEY))
            : isChained
                && continuedCheckpoint != null
                && continuedCheckpoint.states().stream()
                    .noneMatch(stored -> stored.getOperatorID().equals(chainId));
    var ignoreOption = StateRecoveryOptions.SAVEPOINT_IGNORE_UNCLAIMED_STATE;
    if (isChanged && (storesRows || !environment.getJobConfiguration().get(ignoreOption))) {
      throw new UnrecoverableException(
          ("The operators before the sink of table=%s have other ids than in the restored"
                  + " checkpoint, so Flink cannot give them their state. Restore the earlier"
                  + " statements in their order, or %s")
              .formatted(
                  tableName,
                  storesRows
                      ? "rebuild the table with a new job"
                      : "set " + ignoreOption.key() + "=true if the sources keep their order"));
    }
    state.put(STATE_KEY, inputId);
  }
}
