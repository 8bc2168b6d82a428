package io.foldlake.server.committer;

import static java.util.Objects.requireNonNull;

import io.foldlake.coordinator.TableState;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** What the parts of one committer know of their term and of the table's record. Thread-safe. */
final class CommitterTerm {
  private final long number;
  private final Supplier<String> tableName;
  private final Supplier<TableState> stateReader;
  private final AtomicReference<TableState> latestState;
  private final Wakeup wakeup = new Wakeup();
  private volatile boolean isStopping;

  /**
   * @param state the result of the term's raise
   * @param stateReader a linearizable read of the table's record
   */
  CommitterTerm(TableState state, Supplier<String> tableName, Supplier<TableState> stateReader) {
    this.tableName = tableName;
    this.stateReader = stateReader;
    number = state.term();
    latestState = new AtomicReference<>(state);
  }

  long getNumber() {
    return number;
  }

  String getTableName() {
    return tableName.get();
  }

  TableState getLatestState() {
    return requireNonNull(latestState.get());
  }

  /** Keeps the state with the highest collection epoch, and stops if the term has ended. */
  void observeState(TableState state) {
    if (state.term() != number) {
      requestStop();
    } else {
      latestState.updateAndGet(
          latest -> state.collectionEpoch() >= latest.collectionEpoch() ? state : latest);
    }
  }

  TableState readState() {
    TableState state = stateReader.get();
    observeState(state);
    return state;
  }

  /**
   * Returns whether a linearizable read proves that no other committer has extended the history.
   */
  boolean confirmTerm() {
    var _ = readState();
    return !isStopping;
  }

  boolean isStopping() {
    return isStopping;
  }

  void requestStop() {
    isStopping = true;
    wakeCommitter();
  }

  String describeStop() {
    return "the committer of table=%s term=%d stopped".formatted(getTableName(), number);
  }

  void wakeCommitter() {
    wakeup.wakeTask();
  }

  Wakeup getWakeup() {
    return wakeup;
  }
}
