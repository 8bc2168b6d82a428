package io.foldlake.table.manifest;

import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.PositionList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What is kept of a snapshot down to the changelog floor.
 *
 * @param addedObjects the objects that this snapshot needs and its bucket or checkpoint in the
 *     predecessor did not: data files, position files, a checkpoint and a writer segment
 */
public record SnapshotSummary(
    long snapshotId,
    long timestampMillis,
    List<ChangelogFile> changelogFiles,
    List<ObjectRef> addedObjects) {
  void writeTo(MetadataOutput output) {
    output.writeVarint(snapshotId);
    output.writeVarint(timestampMillis);
    output.writeList(
        changelogFiles,
        changelog -> {
          output.writeObject(changelog.file());
          output.writeVarint(changelog.firstBucket());
          output.writeVarint(changelog.lastBucket());
          output.writeVarint(changelog.changeCount());
          output.writeList(
              Stream.ofNullable(changelog.skippedRows()).toList(),
              rows -> BucketCodec.writePositionList(output, rows));
        });
    output.writeList(addedObjects, output::writeObject);
  }

  static SnapshotSummary readFrom(MetadataInput input) {
    return new SnapshotSummary(
        input.readVarint(),
        input.readVarint(),
        input.readList(SnapshotSummary::readChangelogFile),
        input.readList(MetadataInput::readObject));
  }

  private static ChangelogFile readChangelogFile(MetadataInput input) {
    ChangelogFile file =
        ChangelogFile.of(input.readObject(), input.readInt(), input.readInt(), input.readInt());
    List<PositionList> skippedRows = input.readList(BucketCodec::readPositionList);
    return skippedRows.isEmpty() ? file : file.withSkippedRows(skippedRows.getFirst());
  }
}
