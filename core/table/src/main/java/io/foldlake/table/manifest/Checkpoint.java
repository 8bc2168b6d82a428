package io.foldlake.table.manifest;

import static java.util.Objects.requireNonNull;

import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.TableDefinition;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects that replace the manifests up to a snapshot.
 *
 * @param file holds the definition and bucket states; null for snapshot 0
 * @param indexRoots cover the snapshots from 1 to {@code snapshotId}, in order
 * @param writerSegments oldest first
 */
record Checkpoint(
    long snapshotId,
    @Nullable ObjectRef file,
    List<IndexPage> indexRoots,
    List<WriterSegment> writerSegments) {
  static final Checkpoint INITIAL = new Checkpoint(0, null, List.of(), List.of());

  /** The content of {@link Checkpoint#file}. */
  record Content(TableDefinition definition, List<BucketState> buckets) {
    void writeTo(MetadataOutput output) {
      output.writeBytes(definition.encodeDefinition());
      output.writeList(buckets, bucket -> BucketCodec.writeState(output, bucket));
    }

    static Content readFrom(MetadataInput input) {
      return new Content(
          TableDefinition.decodeDefinition(input.readSlice()),
          input.readList(BucketCodec::readState));
    }
  }

  /** Returns its objects, apart from index pages. */
  Stream<ObjectRef> streamObjects() {
    return Stream.concat(Stream.ofNullable(file), writerSegments.stream().map(WriterSegment::file));
  }

  void writeTo(MetadataOutput output) {
    output.writeVarint(snapshotId);
    output.writeObject(requireNonNull(file));
    output.writeList(indexRoots, page -> page.writeTo(output));
    output.writeList(writerSegments, segment -> segment.writeTo(output));
  }

  static Checkpoint readFrom(MetadataInput input) {
    return new Checkpoint(
        input.readVarint(),
        input.readObject(),
        input.readList(IndexPage::readFrom),
        input.readList(WriterSegment::readFrom));
  }
}
