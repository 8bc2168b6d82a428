package io.foldlake.server.api;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.TableState;
import io.foldlake.runtime.ClockSteps;
import java.time.Duration;
import java.time.Instant;
import java.util.function.ToLongFunction;

/** Converts between snapshot ids and their commit times, in Unix milliseconds. Methods block. */
public final class CommitTimes {
  private static final int MAX_FLOOR_RAISE_COUNT = 5;

  private CommitTimes() {}

  /** Returns the commit time of a snapshot that is not below the changelog floor. */
  public static long getCommitMillis(TableHandle table, long snapshotId) {
    return table.getClockSteps().convertToWallTime(table.getTimestampMillis(snapshotId));
  }

  /**
   * Returns {@code knownState} or a later state, after whose head no snapshot can be committed at
   * or before {@code timeMillis}. Throws SNAPSHOT_NOT_FOUND for a future time.
   */
  private static TableState awaitFinalState(
      TableHandle table, TableState knownState, long timeMillis) {
    TableState state = knownState;
    for (int raiseCount = 0; ; raiseCount++) {
      long floorMillis = table.getClockSteps().convertToWallTime(state.timestampFloor());
      if ((state.timestampFloor() != 0 && floorMillis > timeMillis)
          || getCommitMillis(table, state.headSnapshotId()) > timeMillis) {
        return state;
      }
      long aheadMillis =
          timeMillis - table.getClockSteps().convertToWallTime(table.getClusterTimeMillis());
      // The cluster time lags under a new leader, so this node's clock must agree.
      if (aheadMillis > ClockSteps.TOLERANCE_MILLIS
          && timeMillis - table.getLocalTimeMillis() > ClockSteps.TOLERANCE_MILLIS) {
        throw new FoldlakeException(
            ErrorCode.SNAPSHOT_NOT_FOUND,
            "table=%s time=%s is in the future, by ahead_ms=%d"
                .formatted(state.tableName(), Instant.ofEpochMilli(timeMillis), aheadMillis));
      }
      if (raiseCount == MAX_FLOOR_RAISE_COUNT) {
        throw new FoldlakeException(
            ErrorCode.TEMPORARILY_REFUSED,
            "the clock of the committer of table=%s has not reached time=%s"
                .formatted(state.tableName(), Instant.ofEpochMilli(timeMillis)));
      }
      // The client's clock can be ahead of this node's, and this node's ahead of the committer's.
      long delayMillis = (raiseCount == 0 ? aheadMillis : timeMillis - floorMillis) + 1;
      table.raiseTimestampFloor(
          Duration.ofMillis(Math.clamp(delayMillis, 0, ClockSteps.TOLERANCE_MILLIS)));
      state = table.readHead().state();
    }
  }

  /**
   * Returns the last readable snapshot that was committed at or before {@code timeMillis}. The
   * result is final, and can be after the head of {@code knownState}.
   */
  public static long findSnapshotAt(TableHandle table, TableState knownState, long timeMillis) {
    TableState state = awaitFinalState(table, knownState, timeMillis);
    return searchSnapshots(
        table, state, "earliest_snapshot_id", TableState::snapshotFloor, timeMillis);
  }

  /**
   * Returns the position that exactly the changes after {@code timeMillis} follow. The result is
   * final, and can be after the head of {@code knownState}.
   */
  public static long findPositionAt(TableHandle table, TableState knownState, long timeMillis) {
    TableState state = awaitFinalState(table, knownState, timeMillis);
    long createdMillis = table.getClockSteps().convertToWallTime(state.createdAtMillis());
    if (state.changelogFloor() > 0 || timeMillis >= createdMillis) {
      return searchSnapshots(
          table, state, "earliest_after_snapshot_id", TableState::changelogFloor, timeMillis);
    }
    if (state.maxDroppedSnapshotId() > 0) {
      throw new FoldlakeException(
          ErrorCode.SNAPSHOT_EXPIRED,
          "table=%s has created_at=%s, and lacks the changes after time=%s of the table that it replaces; restart from a scan or from snapshot_id=0"
              .formatted(
                  state.tableName(),
                  Instant.ofEpochMilli(createdMillis),
                  Instant.ofEpochMilli(timeMillis)));
    }
    return 0;
  }

  /** Repeats the search if the floor, whose time it reads, has expired meanwhile. */
  private static long searchSnapshots(
      TableHandle table,
      TableState firstState,
      String floorName,
      ToLongFunction<TableState> getFloor,
      long timeMillis) {
    for (TableState state = firstState; ; ) {
      try {
        return searchFromFloor(table, state, floorName, getFloor.applyAsLong(state), timeMillis);
      } catch (FoldlakeException e) {
        if (e.getCode() != ErrorCode.SNAPSHOT_EXPIRED) {
          throw e;
        }
        long searchedFloor = getFloor.applyAsLong(state);
        state = table.readHead().state();
        if (getFloor.applyAsLong(state) == searchedFloor) {
          throw e;
        }
      }
    }
  }

  private static long searchFromFloor(
      TableHandle table, TableState state, String floorName, long floor, long timeMillis) {
    long earliestMillis = getCommitMillis(table, floor);
    if (timeMillis < earliestMillis) {
      throw new FoldlakeException(
          floor == 0 ? ErrorCode.SNAPSHOT_NOT_FOUND : ErrorCode.SNAPSHOT_EXPIRED,
          "table=%s time=%s is before %s=%d of time=%s"
              .formatted(
                  state.tableName(),
                  Instant.ofEpochMilli(timeMillis),
                  floorName,
                  floor,
                  Instant.ofEpochMilli(earliestMillis)));
    }
    long lowId = floor;
    for (long highId = state.headSnapshotId(); lowId < highId; ) {
      long middleId = (lowId + highId + 1) >>> 1;
      if (getCommitMillis(table, middleId) <= timeMillis) {
        lowId = middleId;
      } else {
        highId = middleId - 1;
      }
    }
    return lowId;
  }
}
