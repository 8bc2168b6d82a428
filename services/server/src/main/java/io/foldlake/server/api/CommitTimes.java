package io.foldlake.server.api;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.TableState;
import java.time.Instant;

/** Converts between snapshot ids and their commit times, in Unix milliseconds. Methods block. */
public final class CommitTimes {
  private CommitTimes() {}

  /** Returns the commit time of a snapshot that is not below the changelog floor. */
  public static long getCommitMillis(TableHandle table, long snapshotId) {
    return table.getClockSteps().convertToWallTime(table.getTimestampMillis(snapshotId));
  }

  /** Returns the last readable snapshot that was committed at or before {@code timeMillis}. */
  public static long findSnapshotAt(TableHandle table, TableState state, long timeMillis) {
    return searchSnapshots(table, state, "earliest_snapshot_id", state.snapshotFloor(), timeMillis);
  }

  /** Returns the position that exactly the changes after {@code timeMillis} follow. */
  public static long findPositionAt(TableHandle table, TableState state, long timeMillis) {
    return state.changelogFloor() == 0 && timeMillis < getCommitMillis(table, 0)
        ? 0
        : searchSnapshots(
            table, state, "earliest_after_snapshot_id", state.changelogFloor(), timeMillis);
  }

  private static long searchSnapshots(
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
