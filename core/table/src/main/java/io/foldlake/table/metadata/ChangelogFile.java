package io.foldlake.table.metadata;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A changelog file with {@code changeCount} rows.
 *
 * @param buckets the buckets of its rows, which nobody modifies. For a file from a manifest of
 *     version 1, all buckets from its first to its last
 * @param skippedRows for a file that was written before its snapshot id was known, the rows that
 *     are not changes of the snapshot, possibly none; else null
 */
public record ChangelogFile(
    ObjectRef file, BitSet buckets, int changeCount, @Nullable PositionList skippedRows) {

  public static ChangelogFile of(ObjectRef file, BitSet buckets, int changeCount) {
    return new ChangelogFile(file, buckets, changeCount, null);
  }

  public ChangelogFile withSkippedRows(PositionList rows) {
    return new ChangelogFile(file, buckets, changeCount, rows);
  }

  public int getFirstBucket() {
    return buckets.nextSetBit(0);
  }

  public int getLastBucket() {
    return buckets.length() - 1;
  }

  /** Returns the distinct objects that {@code files} name. */
  public static Stream<ObjectRef> streamObjects(List<ChangelogFile> files) {
    return files.stream()
        .flatMap(changelog ->
            changelog.skippedRows == null
                ? Stream.of(changelog.file)
                : Stream.of(changelog.file, changelog.skippedRows.file()))
        .distinct();
  }
}
