package io.foldlake.flink.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.Table;
import io.foldlake.flink.UnrecoverableException;
import io.foldlake.integration.FlinkTestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Stages the interleavings that a random kill rarely hits. Every batch adds 1 to one sum. */
@ExtendWith(FlinkTestCluster.Resolver.class)
class FlinkSinkProtocolTest {
  private static final Schema SCHEMA =
      new Schema(
          List.of(
              Field.notNullable("id", new ArrowType.Int(64, true)),
              Field.nullable("total", new ArrowType.Int(64, true))));

  @TempDir private Path directory;
  private final FlinkTestCluster cluster;
  private final BufferAllocator allocator;
  private final Table table;
  private final SinkHistory initialHistory;
  private final SinkRecovery recovery;

  FlinkSinkProtocolTest(FlinkTestCluster cluster) {
    this.cluster = cluster;
    allocator = cluster.client.getAllocator();
    table =
        cluster.client.createTable(
            "sum-" + UUID.randomUUID(),
            SCHEMA,
            List.of("id"),
            1,
            Map.of("merge_rule", "aggregation", "aggregate.total", "sum"));
    initialHistory = new SinkHistory("a", table.getTableId(), Map.of());
    recovery = createRecovery("z");
    recovery.registerWriters(initialHistory, 2);
  }

  private SinkRecovery createRecovery(String runId) {
    return new SinkRecovery(table, allocator, /* isReplayAllowed= */ false, runId, null);
  }

  private void registerCheckpoint(SinkHistory history, String runId, long checkpointId) {
    new CheckpointRegister(table, history.addCheckpoint(runId, checkpointId))
        .advancePosition(new CommitPosition(runId, checkpointId, 0));
  }

  private Transaction createTransaction(String runId, long checkpointId, int batchCount)
      throws IOException {
    Path file = Files.createTempFile(directory, "rows", ".arrows");
    try (VectorSchemaRoot rows =
            ArrowValues.createBatch(SCHEMA, List.of(List.of(0, 1)), allocator);
        ArrowStreamWriter writer = new ArrowStreamWriter(rows, null, Files.newOutputStream(file))) {
      for (int index = 0; index < batchCount; index++) {
        writer.writeBatch();
      }
    }
    return new Transaction(runId, checkpointId, 0, file);
  }

  private TransactionCommitter createCommitter(int writerIndex) {
    return new TransactionCommitter(table, allocator, initialHistory.getWriterId(writerIndex));
  }

  private void commitTransaction(int writerIndex, String runId, long checkpointId, int batchCount)
      throws IOException {
    try (TransactionCommitter committer = createCommitter(writerIndex)) {
      committer.commitTransactions(
          List.of(createTransaction(runId, checkpointId, batchCount)),
          getHistory(checkpointId).addCheckpoint(runId, checkpointId));
    }
  }

  private SinkHistory getHistory(long checkpointId) {
    return initialHistory.addCheckpoint("a", checkpointId);
  }

  private Object readTotal() {
    return cluster.scanRows(table.getName()).getFirst().getLast();
  }

  @Test
  void resumesInsidePartlyCommittedTransaction() throws IOException {
    commitTransaction(0, "a", 1, 3);
    commitTransaction(0, "a", 2, 2);
    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      List<Transaction> pending =
          List.of(
              createTransaction("a", 1, 3),
              createTransaction("a", 2, 70),
              createTransaction("a", 3, 4));
      recovery.recoverWriters(getHistory(3), List.of(new WriterState(0, null, pending)));
      assertThat(readTotal()).isEqualTo(77L);
    }
  }

  @Test
  void ignoresZombieThatCommitsAfterItsSuccessor() throws IOException {
    TransactionCommitter zombie = createCommitter(0);
    zombie.commitTransactions(List.of(createTransaction("a", 1, 1)), getHistory(1));
    commitTransaction(0, "a", 2, 1);
    commitTransaction(0, "a", 3, 1);

    assertThatThrownBy(
            () -> zombie.commitTransactions(List.of(createTransaction("a", 2, 1)), getHistory(2)))
        .hasMessageContaining("SEQUENCE_REUSED");
    // A zombie that has not opened its writer yet fences the successor, but commits nothing.
    assertThatThrownBy(() -> commitTransaction(0, "a", 2, 1))
        .isInstanceOf(UnrecoverableException.class);
    assertThat(readTotal()).isEqualTo(3L);
  }

  @Test
  void refusesCheckpointThatAnotherRunHasForkedFromOnAnotherWriter() throws IOException {
    commitTransaction(1, "b", 2, 1);
    List<WriterState> states =
        List.of(new WriterState(0, null, List.of(createTransaction("a", 5, 1))));
    assertThatThrownBy(() -> recovery.recoverWriters(getHistory(5), states))
        .hasMessageContaining("writer_id=flink-a-1");
    assertThat(readTotal()).isEqualTo(1L);
  }

  @Test
  void registersCheckpointsOfOnlyOneOfTwoConcurrentRuns() throws Exception {
    List<Callable<String>> subtasks = new ArrayList<>();
    for (String runId : List.of("b", "c", "b", "c", "b", "c")) {
      long checkpointId = 6L + subtasks.size();
      subtasks.add(() -> {
        registerCheckpoint(getHistory(5), runId, checkpointId);
        return runId;
      });
    }
    List<String> registeredRunIds = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(subtasks.size())) {
      for (Future<String> result : executor.invokeAll(subtasks)) {
        if (result.state() == Future.State.SUCCESS) {
          registeredRunIds.add(result.resultNow());
        } else {
          assertThat(result.exceptionNow()).isInstanceOf(UnrecoverableException.class);
        }
      }
    }
    assertThat(registeredRunIds).hasSize(3).containsOnly(registeredRunIds.getFirst());
    assertThatThrownBy(() -> recovery.recoverWriters(getHistory(5), List.of()))
        .hasMessageContaining("writer_id=flink-a-checkpoint");
  }

  @Test
  void refusesOtherRunAfterRestoredRowsAreCommitted() throws IOException {
    recovery.recoverWriters(
        getHistory(5).addCheckpoint("b", 6),
        List.of(new WriterState(1, null, List.of(createTransaction("b", 6, 1)))));
    assertThatThrownBy(() -> registerCheckpoint(getHistory(5), "c", 6))
        .hasMessageContaining("writer_id=flink-a-checkpoint");
  }

  /** Subtask 1 was not restarted, and has registered its rows of the abandoned savepoint 2. */
  @Test
  void refusesRunWhoseAbandonedSavepointIsRestored() throws IOException {
    registerCheckpoint(getHistory(3), "a", 2);
    recovery.recoverWriters(
        getHistory(2), List.of(new WriterState(0, null, List.of(createTransaction("a", 2, 1)))));
    assertThatThrownBy(() -> registerCheckpoint(getHistory(3), "a", 3))
        .hasMessageContaining("writer_id=flink-a-checkpoint");
    assertThat(readTotal()).isEqualTo(1L);
  }

  @Test
  void keepsLaterCheckpointAfterRestoreThatCommitsNothing() throws IOException {
    commitTransaction(0, "a", 2, 2);
    recovery.recoverWriters(
        getHistory(2), List.of(new WriterState(0, null, List.of(createTransaction("a", 2, 2)))));
    createRecovery("y")
        .recoverWriters(
            getHistory(3),
            List.of(new WriterState(0, null, List.of(createTransaction("a", 3, 1)))));
    assertThat(readTotal()).isEqualTo(3L);
  }

  @Test
  void refusesTableThatLacksCommitsOfCheckpoint() throws IOException {
    commitTransaction(0, "a", 1, 1);
    List<WriterState> states =
        List.of(new WriterState(0, new CommitPosition("a", 2, 0), List.of()));
    assertThatThrownBy(() -> recovery.recoverWriters(getHistory(3), states))
        .isInstanceOf(UnrecoverableException.class);
  }

  @Test
  void refusesSecondAttemptWithoutCheckpoints() throws IOException {
    createCommitter(0).commitWithoutCheckpoint(createTransaction("a", 0, 2), false);
    assertThatThrownBy(
            () -> createCommitter(0).commitWithoutCheckpoint(createTransaction("a", 0, 2), false))
        .hasMessageContaining("An earlier attempt");
    assertThat(readTotal()).isEqualTo(2L);
  }
}
