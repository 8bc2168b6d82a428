package io.foldlake.table.manifest;

import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.ObjectRef;
import java.util.List;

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
        });
    output.writeList(addedObjects, output::writeObject);
  }

  static SnapshotSummary readFrom(MetadataInput input) {
    return new SnapshotSummary(
        input.readVarint(),
        input.readVarint(),
        input.readList(_ ->
            new ChangelogFile(
                input.readObject(), input.readInt(), input.readInt(), input.readInt())),
        input.readList(MetadataInput::readObject));
  }
}
