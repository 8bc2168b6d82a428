package io.foldlake.flink.source;

import static java.util.Objects.requireNonNull;

import io.foldlake.flink.SerializedFields;
import java.util.Set;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.runtime.checkpoint.CheckpointCoordinator;
import org.apache.flink.runtime.checkpoint.CheckpointFailureManager;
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
  private boolean isAlignmentRequested;

  CheckpointAlignment(SplitEnumeratorContext<?> context) {
    this.context = context;
  }

  /** Takes effect in {@link #prepareCheckpoint}. */
  synchronized void suspendUnalignedCheckpoints() {
    isAlignmentRequested = true;
  }

  /**
   * Aligns {@code checkpointId} if requested, and keeps its failure from failing the job: under
   * backpressure it can expire where an unaligned one would not. Call it from the enumerator's
   * snapshot, which Flink completes before it creates the barriers.
   */
  synchronized void prepareCheckpoint(long checkpointId) {
    if (!isAlignmentRequested) {
      return;
    }
    OperatorCoordinator.Context operatorContext =
        SerializedFields.getValue(context, "operatorCoordinatorContext");
    CheckpointCoordinator coordinator = requireNonNull(operatorContext.getCheckpointCoordinator());
    CheckpointFailureManager failureManager =
        SerializedFields.getValue(coordinator, "failureManager");
    // Flink counts a failure only if its checkpoint id is not yet in this concurrent set.
    SerializedFields.<Set<Long>>getValue(failureManager, "countedCheckpointIds").add(checkpointId);
    if (SerializedFields.<Boolean>getValue(coordinator, FIELD_NAME)) {
      SerializedFields.setValue(coordinator, FIELD_NAME, false);
      modifiedCoordinator = coordinator;
    }
  }

  /** Has no effect unless this object has suspended them. */
  synchronized void resumeUnalignedCheckpoints() {
    isAlignmentRequested = false;
    if (modifiedCoordinator != null) {
      SerializedFields.setValue(modifiedCoordinator, FIELD_NAME, true);
      modifiedCoordinator = null;
    }
  }
}
