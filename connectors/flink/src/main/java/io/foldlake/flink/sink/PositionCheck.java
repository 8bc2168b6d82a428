package io.foldlake.flink.sink;

import java.io.Serializable;
import java.util.Map;
import org.apache.flink.runtime.checkpoint.OperatorState;
import org.jspecify.annotations.Nullable;

/**
 * Detects moved operators before a writer, in a checkpoint in which they have positional ids. The
 * id of the first operator of the writer's chain stands for all before it.
 *
 * @param keepsIds whether the job runs with positional ids too, and not with uids
 * @param plannedChainId that of the {@link PositionalGraph}
 * @param hash of the stateful operators' positional ids and identities
 * @param namesById how the name of each stateful operator starts, by positional id
 */
record PositionCheck(
    boolean keepsIds, String plannedChainId, String hash, Map<String, String> namesById)
    implements Serializable {
  static final String CHAIN_KEY = "id";
  static final String HASH_KEY = "positions";

  /**
   * @param stored the writer's entries, of which 0.2.0 has only the chain id, and 0.1.0 none
   * @param runningChainId empty if the writer begins its chain
   */
  boolean isUnchanged(
      Map<String, String> stored,
      String runningChainId,
      boolean ignoresUnclaimedState,
      @Nullable StoredCheckpoint checkpoint) {
    String chainId = keepsIds ? runningChainId : plannedChainId;
    if (!hash.equals(stored.getOrDefault(HASH_KEY, hash))
        || !stored.getOrDefault(CHAIN_KEY, chainId + "/").startsWith(chainId + "/")) {
      return false;
    }
    if (checkpoint == null) {
      return keepsIds;
    }
    if (!chainId.isEmpty() && checkpoint.findState(chainId) == null) {
      return false;
    }
    // The planned ids are not exact beside other sinks. Flink then reports an operator that moved.
    return (keepsIds && !ignoresUnclaimedState)
        || namesById.entrySet().stream()
            .allMatch(
                operator -> hasName(checkpoint.findState(operator.getKey()), operator.getValue()));
  }

  private static boolean hasName(@Nullable OperatorState state, String name) {
    return state != null
        && OperatorIdentity.removeCounters(state.getOperatorName().orElse("")).startsWith(name);
  }
}
