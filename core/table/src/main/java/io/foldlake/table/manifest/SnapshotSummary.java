package io.foldlake.table.manifest;

import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.PositionList;
import java.util.BitSet;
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
          writeBuckets(output, changelog.buckets());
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

  private static void writeBuckets(MetadataOutput output, BitSet buckets) {
    output.writeVarint(buckets.cardinality());
    int previous = 0;
    for (int bucket = buckets.nextSetBit(0); bucket >= 0; bucket = buckets.nextSetBit(bucket + 1)) {
      output.writeVarint(bucket - previous);
      previous = bucket;
    }
  }

  private static BitSet readBuckets(MetadataInput input) {
    BitSet buckets = new BitSet();
    if (input.getVersion() == 1) {
      buckets.set(input.readInt(), input.readInt() + 1);
      return buckets;
    }
    for (int count = input.readInt(), bucket = 0; count > 0; count--) {
      bucket += input.readInt();
      buckets.set(bucket);
    }
    return buckets;
  }

  private static ChangelogFile readChangelogFile(MetadataInput input) {
    ChangelogFile file = ChangelogFile.of(input.readObject(), readBuckets(input), input.readInt());
    List<PositionList> skippedRows = input.readList(BucketCodec::readPositionList);
    return skippedRows.isEmpty() ? file : file.withSkippedRows(skippedRows.getFirst());
  }
}
