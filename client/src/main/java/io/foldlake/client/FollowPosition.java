package io.foldlake.client;

import io.foldlake.common.FoldlakeException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a follower has delivered. docs/formats/follow-position.md specifies its text.
 *
 * @param section while scanning, the bucket that follows the complete ones; later the last complete
 *     snapshot
 * @param rowCount the delivered rows of that bucket, or of the next snapshot
 */
record FollowPosition(
    String tableId, long scanSnapshotId, boolean isScanning, long section, long rowCount) {
  private static final Pattern TEXT =
      Pattern.compile("([0-9a-f]+):([0-9]{1,18}):(scan|changes):([0-9]{1,18}):([0-9]{1,18})");

  static FollowPosition parsePosition(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw FoldlakeException.invalidArgument("position=%s was not issued by a follower", text);
    }
    return new FollowPosition(
        parts.group(1),
        Long.parseLong(parts.group(2)),
        parts.group(3).equals("scan"),
        Long.parseLong(parts.group(4)),
        Long.parseLong(parts.group(5)));
  }

  /** Returns the snapshot after which the changelog is needed. */
  long getSnapshotId() {
    return isScanning ? scanSnapshotId : section;
  }

  FollowPosition addRows(int addedCount) {
    return new FollowPosition(tableId, scanSnapshotId, isScanning, section, rowCount + addedCount);
  }

  FollowPosition startBucket(int bucket) {
    return new FollowPosition(tableId, scanSnapshotId, true, bucket, 0);
  }

  FollowPosition completeSnapshot(long snapshotId) {
    return new FollowPosition(tableId, scanSnapshotId, false, snapshotId, 0);
  }

  @Override
  public String toString() {
    return tableId
        + ":"
        + scanSnapshotId
        + (isScanning ? ":scan:" : ":changes:")
        + section
        + ":"
        + rowCount;
  }
}
