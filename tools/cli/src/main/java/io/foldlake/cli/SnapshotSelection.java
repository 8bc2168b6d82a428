package io.foldlake.cli;

import io.foldlake.client.Table;
import io.foldlake.common.FoldlakeException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name a snapshot. */
final class SnapshotSelection {
  @Option(names = "--snapshot-id", paramLabel = "ID", description = "A snapshot, by its id.")
  @Nullable Long snapshotId;

  @Option(names = "--tag", paramLabel = "TAG", description = "A snapshot, by its tag.")
  @Nullable String tag;

  /** Returns null if neither option is given. */
  @Nullable Long findSnapshotId(Table table) {
    if (tag != null && snapshotId != null) {
      throw FoldlakeException.invalidArgument(
          "give --tag=%s or --snapshot-id=%d, not both", tag, snapshotId);
    }
    return tag == null ? snapshotId : Long.valueOf(table.getTaggedSnapshotId(tag));
  }
}
