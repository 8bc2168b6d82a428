package io.foldlake.server.committer;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.SharedRead;
import io.foldlake.coordinator.TableState;
import io.foldlake.server.ServerContext;
import io.foldlake.table.metadata.Snapshot;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Issues the timestamps of one term's snapshots. A snapshot has its timestamp before it is
 * published, so a past time has its final snapshot only once the table's timestamp floor has passed
 * it. A floor after a timestamp is also a time by which that snapshot was published. Thread-safe.
 */
final class SnapshotTimestamps {
  private final ServerContext context;
  private final String tableId;
  private final long term;
  private final SharedRead<TableState> floorWriter = new SharedRead<>(this::writeFloor);
  private long floorMillis;

  /**
   * Completes with the time at which the publication of the last timestamp ended, if its outcome is
   * known.
   */
  private CompletableFuture<OptionalLong> publication =
      CompletableFuture.completedFuture(OptionalLong.of(0));

  SnapshotTimestamps(ServerContext context, TableState state, Snapshot head) {
    this.context = context;
    tableId = state.tableId();
    term = state.term();
    floorMillis = Math.max(state.timestampFloor(), head.getTimestampMillis());
  }

  /** Returns the timestamp of the next snapshot. {@link #endPublication} must follow. */
  synchronized long beginPublication() {
    publication = new CompletableFuture<>();
    return advanceFloor();
  }

  /** Only the first call after {@link #beginPublication} has an effect. */
  void endPublication(boolean isOutcomeKnown) {
    getPublication()
        .complete(isOutcomeKnown ? OptionalLong.of(advanceFloor()) : OptionalLong.empty());
  }

  /** Raises the floor to the current time, unless the returned state has another term. Blocks. */
  TableState raiseFloor() {
    return floorWriter.getValue();
  }

  private TableState writeFloor() {
    long timeMillis = advanceFloor();
    OptionalLong endMillis = getPublication().join();
    if (endMillis.isEmpty()) {
      throw new FoldlakeException(
          ErrorCode.TEMPORARILY_REFUSED,
          "a head update of table_id=%s in term=%d has no known outcome".formatted(tableId, term));
    }
    return storeFloor(Math.max(timeMillis, endMillis.getAsLong()));
  }

  /** Like {@link #raiseFloor}, but does nothing while a publication has no known outcome. */
  void raiseFloorUnlessPublishing() {
    long timeMillis = advanceFloor();
    getPublication()
        .getNow(OptionalLong.empty())
        .ifPresent(endMillis -> storeFloor(Math.max(timeMillis, endMillis)));
  }

  private TableState storeFloor(long timeMillis) {
    TableState state = context.coordinator().raiseTimestampFloor(tableId, term, timeMillis);
    context.tryCopyCatalog(tableId);
    return state;
  }

  private synchronized long advanceFloor() {
    floorMillis = Math.max(floorMillis, context.membership().getClusterTimeMillis());
    return floorMillis;
  }

  private synchronized CompletableFuture<OptionalLong> getPublication() {
    return publication;
  }
}
