package io.foldlake.flink.sink;

import java.io.Serializable;
import org.apache.flink.runtime.checkpoint.OperatorState;
import org.jspecify.annotations.Nullable;

/**
 * The ids by which Flink finds the state of a {@link SinkOperator}.
 *
 * @param uidHash the operator id of a writer without a uid in the restored checkpoint
 */
record WriterIdentity(String tableId, String uid, @Nullable String uidHash)
    implements Serializable {
  boolean claimsState(OperatorState state) {
    return uid.equals(state.getOperatorUid().orElse(null))
        || state.getOperatorID().toHexString().equals(uidHash);
  }
}
