package io.foldlake.table.manifest;

import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.PositionList;
import java.nio.ByteBuffer;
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
  /** Stands in the header of a block that is sent to another node, and is never stored. */
  private static final ObjectRef MESSAGE_OBJECT =
      new ObjectRef(ObjectRef.Kind.MANIFEST, 0, 0, 0, 0);

  /** Encodes {@code files} as a manifest does, for a message. */
  public static byte[] encodeChangelogFiles(List<ChangelogFile> files) {
    var output = new MetadataOutput(MESSAGE_OBJECT);
    writeChangelogFiles(output, files);
    ByteBuffer block = output.finishBlock();
    byte[] bytes = new byte[block.remaining()];
    block.get(bytes);
    return bytes;
  }

  public static List<ChangelogFile> decodeChangelogFiles(String tableId, byte[] block) {
    return MetadataInput.openBlock(tableId, MESSAGE_OBJECT, ByteBuffer.wrap(block))
        .readList(SnapshotSummary::readChangelogFile);
  }

  void writeTo(MetadataOutput output) {
    output.writeVarint(snapshotId);
    output.writeVarint(timestampMillis);
    writeChangelogFiles(output, changelogFiles);
    output.writeList(addedObjects, output::writeObject);
  }

  static SnapshotSummary readFrom(MetadataInput input) {
    return new SnapshotSummary(
        input.readVarint(),
        input.readVarint(),
        input.readList(SnapshotSummary::readChangelogFile),
        input.readList(MetadataInput::readObject));
  }

  private static void writeChangelogFiles(MetadataOutput output, List<ChangelogFile> files) {
    output.writeList(
        files,
        changelog -> {
          output.writeObject(changelog.file());
          writeBuckets(output, changelog.buckets());
          output.writeVarint(changelog.changeCount());
          output.writeList(
              Stream.ofNullable(changelog.skippedRows()).toList(),
              rows -> BucketCodec.writePositionList(output, rows));
        });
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
