package io.foldlake.cli;

import io.foldlake.client.Table;
import io.foldlake.common.ChangelogPosition;
import io.foldlake.common.FoldlakeException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name a snapshot. */
final class SnapshotSelection {
  @Option(
      names = "--snapshot-id",
      paramLabel = "[TABLE_ID:]ID",
      description = "A snapshot, by its id.")
  @Nullable String snapshotId;

  @Option(names = "--tag", paramLabel = "TAG", description = "A snapshot, by its tag.")
  @Nullable String tag;

  /** Returns null if neither option is given. */
  @Nullable Long findSnapshotId(Table table) {
    if (tag != null && snapshotId != null) {
      throw FoldlakeException.invalidArgument(
          "give --tag=%s or --snapshot-id=%s, not both", tag, snapshotId);
    }
    return tag == null
        ? parseSnapshotId(table, snapshotId)
        : Long.valueOf(table.getTaggedSnapshotId(tag));
  }

  /** Throws TABLE_NOT_FOUND if another table can have issued the id. Returns null for null. */
  static @Nullable Long parseSnapshotId(Table table, @Nullable String text) {
    return text == null ? null : table.resolvePosition(ChangelogPosition.parsePosition(text));
  }
}
