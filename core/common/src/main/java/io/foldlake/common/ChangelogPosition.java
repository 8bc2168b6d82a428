package io.foldlake.common;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot id, with the id of the table that issued it if that is known. A table that is created
 * with the name of a dropped one issues the same snapshot ids again.
 */
public record ChangelogPosition(@Nullable String tableId, long snapshotId) {
  /**
   * The bound of a table that was restored from a backup, whose original can have issued any
   * snapshot id. It is the largest integer that every JSON parser keeps exact.
   */
  public static final long UNKNOWN_MAX_SNAPSHOT_ID = (1L << 53) - 1;

  private static final Pattern TEXT = Pattern.compile("(?:([0-9a-f]+):)?([0-9]{1,18})");

  /** Returns the position of a snapshot id whose table id is not known. */
  public static ChangelogPosition ofUnknownTable(long snapshotId) {
    return new ChangelogPosition(null, snapshotId);
  }

  /** Parses {@code TABLE_ID:SNAPSHOT_ID}, or a snapshot id alone. */
  public static ChangelogPosition parsePosition(String text) {
    Matcher matcher = TEXT.matcher(text);
    if (!matcher.matches()) {
      throw FoldlakeException.invalidArgument(
          "position=%s is neither TABLE_ID:SNAPSHOT_ID nor a snapshot id", text);
    }
    return new ChangelogPosition(matcher.group(1), Long.parseLong(matcher.group(2)));
  }

  /**
   * Throws TABLE_NOT_FOUND unless only the given table can have issued this position. Snapshot 0 is
   * empty in every table, so it needs no table id.
   */
  public void checkTable(String tableName, String currentTableId, long maxDroppedSnapshotId) {
    if (tableId != null && !tableId.equals(currentTableId)) {
      throw new FoldlakeException(
          ErrorCode.TABLE_NOT_FOUND,
          "snapshot_id=%d is of table_id=%s, but table=%s has table_id=%s; restart from a scan"
              .formatted(snapshotId, tableId, tableName, currentTableId));
    }
    if (tableId == null && snapshotId > 0 && snapshotId <= maxDroppedSnapshotId) {
      throw new FoldlakeException(
          ErrorCode.TABLE_NOT_FOUND,
          ("snapshot_id=%d can be of a dropped or renamed table=%s, or of the original of its backup;"
                  + " give the table_id that issued it, or restart from a scan")
              .formatted(snapshotId, tableName));
    }
  }

  @Override
  public String toString() {
    return tableId == null ? Long.toString(snapshotId) : tableId + ":" + snapshotId;
  }
}
