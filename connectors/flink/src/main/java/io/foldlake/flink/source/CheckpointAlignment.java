package io.foldlake.flink.source;

import static java.util.Objects.requireNonNull;

import io.foldlake.flink.SerializedFields;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.runtime.checkpoint.CheckpointCoordinator;
import org.apache.flink.runtime.operators.coordination.OperatorCoordinator;
import org.jspecify.annotations.Nullable;

/**
 * Suspends the unaligned checkpoints of a running job. Flink's checkpoint coordinator reads the
 * setting for each checkpoint, and tasks take it from the barrier, as they do for a savepoint.
 */
final class CheckpointAlignment {
  private static final String FIELD_NAME = "unalignedCheckpointsEnabled";

  private final SplitEnumeratorContext<?> context;
  private @Nullable CheckpointCoordinator modifiedCoordinator;

  CheckpointAlignment(SplitEnumeratorContext<?> context) {
    this.context = context;
  }

  /** Another source can resume them, so call this after each unaligned checkpoint. */
  synchronized void suspendUnalignedCheckpoints() {
    OperatorCoordinator.Context operatorContext =
        SerializedFields.getValue(context, "operatorCoordinatorContext");
    CheckpointCoordinator coordinator = requireNonNull(operatorContext.getCheckpointCoordinator());
    if (SerializedFields.<Boolean>getValue(coordinator, FIELD_NAME)) {
      SerializedFields.setValue(coordinator, FIELD_NAME, false);
      modifiedCoordinator = coordinator;
    }
  }

  /** Has no effect unless this object has suspended them. */
  synchronized void resumeUnalignedCheckpoints() {
    if (modifiedCoordinator != null) {
      SerializedFields.setValue(modifiedCoordinator, FIELD_NAME, true);
      modifiedCoordinator = null;
    }
  }
}
