package io.foldlake.flink.sink;

import io.foldlake.flink.UnrecoverableException;
import java.io.DataInputStream;
import java.io.IOException;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.runtime.checkpoint.Checkpoints;
import org.apache.flink.runtime.checkpoint.OperatorState;
import org.apache.flink.runtime.checkpoint.metadata.CheckpointMetadata;
import org.apache.flink.runtime.execution.Environment;
import org.apache.flink.runtime.state.filesystem.AbstractFsCheckpointStorageAccess;

/**
 * Without a uid, an operator's id is a hash of its position in the plan. An operator that is added
 * before the writer can therefore receive the writer's state, which Flink then counts as claimed.
 */
final class WriterStateCheck {
  private WriterStateCheck() {}

  /** Fails a writer without state if the restored checkpoint has state of {@code writerName}. */
  static void checkNoUnclaimedState(Environment environment, String writerName) throws IOException {
    ReadableConfig configuration = environment.getJobConfiguration();
    String path = configuration.get(StateRecoveryOptions.SAVEPOINT_PATH);
    if (path == null || configuration.get(StateRecoveryOptions.SAVEPOINT_IGNORE_UNCLAIMED_STATE)) {
      return;
    }
    ClassLoader classLoader = environment.getUserCodeClassLoader().asClassLoader();
    for (OperatorState state : readMetadata(path, classLoader).getOperatorStates()) {
      if (state.hasSubtaskStates() && writerName.equals(state.getOperatorName().orElse(null))) {
        throw new UnrecoverableException(
            ("path=%s has state of sink=%s, but the plan has changed, and Flink has assigned it to"
                    + " another operator. That state can have uncommitted rows. Restore the earlier"
                    + " plan and stop it with a savepoint, unless this is the savepoint of the job's"
                    + " last stop. Then restore that savepoint once with %s=true")
                .formatted(
                    path, writerName, StateRecoveryOptions.SAVEPOINT_IGNORE_UNCLAIMED_STATE.key()));
      }
    }
  }

  private static CheckpointMetadata readMetadata(String path, ClassLoader classLoader)
      throws IOException {
    var location = AbstractFsCheckpointStorageAccess.resolveCheckpointPointer(path);
    try (var input = new DataInputStream(location.getMetadataHandle().openInputStream())) {
      return Checkpoints.loadCheckpointMetadata(input, classLoader, path);
    }
  }
}
