package io.foldlake.flink.sink;

import io.foldlake.flink.UnrecoverableException;
import java.io.DataInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.configuration.StateRecoveryOptions;
import org.apache.flink.runtime.checkpoint.Checkpoints;
import org.apache.flink.runtime.checkpoint.OperatorState;
import org.apache.flink.runtime.checkpoint.metadata.CheckpointMetadata;
import org.apache.flink.runtime.execution.Environment;
import org.apache.flink.runtime.state.filesystem.AbstractFsCheckpointStorageAccess;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The metadata of the checkpoint or savepoint that a job starts from.
 *
 * @param states sorted by operator id, so that every subtask sees the same order
 */
record StoredCheckpoint(String path, long checkpointId, List<OperatorState> states) {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoredCheckpoint.class);

  /** Operators that the connector 0.1.0 added before a writer. */
  private static final List<String> REMOVED_OPERATORS = List.of("StatementMerge", "VersionReset");

  static StoredCheckpoint readMetadata(String path, ClassLoader classLoader) throws IOException {
    var location = AbstractFsCheckpointStorageAccess.resolveCheckpointPointer(path);
    try (var input = new DataInputStream(location.getMetadataHandle().openInputStream())) {
      CheckpointMetadata metadata =
          Checkpoints.loadCheckpointMetadata(input, classLoader, location.getExternalPointer());
      return new StoredCheckpoint(
          path,
          metadata.getCheckpointId(),
          metadata.getOperatorStates().stream()
              .sorted(Comparator.comparing(OperatorState::getOperatorID))
              .toList());
    }
  }

  /**
   * Returns null if the job has no state, or was not restored from the path in its configuration.
   * With high availability, Flink restores its latest checkpoint and ignores that path.
   *
   * @param restoredCheckpointId empty if no operator of this task has state
   */
  static @Nullable StoredCheckpoint findRestored(
      Environment environment, OptionalLong restoredCheckpointId) throws IOException {
    String path = environment.getJobConfiguration().get(StateRecoveryOptions.SAVEPOINT_PATH);
    if (path == null) {
      return null;
    }
    try {
      var checkpoint = readMetadata(path, environment.getUserCodeClassLoader().asClassLoader());
      long checkpointId = checkpoint.checkpointId();
      return restoredCheckpointId.orElse(checkpointId) == checkpointId ? checkpoint : null;
    } catch (FileNotFoundException e) {
      if (restoredCheckpointId.isEmpty()) {
        throw e;
      }
      return null;
    }
  }

  /** Returns null if the job has no path, or if the client has no access to checkpoint storage. */
  static @Nullable StoredCheckpoint findPlanned(ReadableConfig configuration) {
    String path = configuration.get(StateRecoveryOptions.SAVEPOINT_PATH);
    try {
      return path == null ? null : readMetadata(path, StoredCheckpoint.class.getClassLoader());
    } catch (IOException e) {
      LOGGER.info("Could not read the operator ids at path={}: {}", path, e.toString());
      return null;
    }
  }

  @Nullable OperatorState findState(String operatorId) {
    return states.stream()
        .filter(state -> state.getOperatorID().toHexString().equals(operatorId))
        .findAny()
        .orElse(null);
  }

  List<StoredWriter> readWriters() throws IOException {
    List<StoredWriter> writers = new ArrayList<>();
    for (OperatorState state : states) {
      if (StoredWriter.isWriterState(state)) {
        writers.add(StoredWriter.readWriter(state));
      }
    }
    return writers;
  }

  static boolean hasName(OperatorState state, String operatorName) {
    return operatorName.equals(state.getOperatorName().orElse(null));
  }

  /** Without uids, a removed operator changes the ids of others, which would lose their state. */
  void checkNoRemovedOperator() {
    for (String operatorName : REMOVED_OPERATORS) {
      if (states.stream()
          .anyMatch(state -> state.getOperatorUid().isEmpty() && hasName(state, operatorName))) {
        throw new UnrecoverableException(
            ("path=%s has operator=%s of the connector 0.1.0, and without it Flink cannot assign"
                    + " the state of the other operators. Stop the job with a savepoint under 0.1.0,"
                    + " which commits its rows. Then start it without state: with"
                    + " scan.mode=consumer if it only projects and filters, or else into empty"
                    + " tables")
                .formatted(path, operatorName));
      }
    }
  }
}
