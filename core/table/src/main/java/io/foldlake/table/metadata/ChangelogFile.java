package io.foldlake.table.metadata;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A changelog file with {@code changeCount} rows, of buckets from {@code firstBucket} to {@code
 * lastBucket} inclusive.
 *
 * @param skippedRows for a file that was written before its snapshot id was known, the rows that
 *     are not changes of the snapshot, possibly none; else null
 */
public record ChangelogFile(
    ObjectRef file,
    int firstBucket,
    int lastBucket,
    int changeCount,
    @Nullable PositionList skippedRows) {

  public static ChangelogFile of(ObjectRef file, int firstBucket, int lastBucket, int changeCount) {
    return new ChangelogFile(file, firstBucket, lastBucket, changeCount, null);
  }

  public ChangelogFile withSkippedRows(PositionList rows) {
    return new ChangelogFile(file, firstBucket, lastBucket, changeCount, rows);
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
