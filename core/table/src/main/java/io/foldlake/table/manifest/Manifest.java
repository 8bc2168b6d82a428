package io.foldlake.table.manifest;

import io.foldlake.table.metadata.BucketDelta;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.WriterCommit;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The object that a head update names: one snapshot's delta, and where the rest of its state is.
 *
 * @param checkpointFile the checkpoint in use; null before the first
 * @param parent the predecessor's manifest, which {@code ancestors} omits if the checkpoint covers
 *     it; null for snapshot 1
 * @param ancestors the manifests after the checkpoint, up to the predecessor's
 * @param newCheckpoint set in the first manifest that uses a checkpoint
 * @param newDefinition set in the manifest of an alteration
 */
record Manifest(
    long term,
    long attemptNumber,
    SnapshotSummary summary,
    @Nullable ObjectRef checkpointFile,
    @Nullable ObjectRef parent,
    List<ObjectRef> ancestors,
    @Nullable Checkpoint newCheckpoint,
    @Nullable TableDefinition newDefinition,
    List<BucketDelta> buckets,
    List<WriterCommit> writerCommits) {
  void writeTo(MetadataOutput output) {
    output.writeVarint(term);
    output.writeVarint(attemptNumber);
    summary.writeTo(output);
    output.writeList(Stream.ofNullable(checkpointFile).toList(), output::writeObject);
    output.writeList(Stream.ofNullable(parent).toList(), output::writeObject);
    output.writeList(ancestors, output::writeObject);
    output.writeList(
        Stream.ofNullable(newCheckpoint).toList(), checkpoint -> checkpoint.writeTo(output));
    output.writeList(
        Stream.ofNullable(newDefinition).toList(),
        definition -> output.writeBytes(definition.encodeDefinition()));
    output.writeList(buckets, bucket -> BucketCodec.writeDelta(output, bucket));
    output.writeList(
        writerCommits,
        commit -> {
          output.writeString(commit.writerId());
          output.writeVarint(commit.sequence());
          output.writeLong(commit.contentHash());
          WriterCodec.writeDetails(output, commit);
        });
  }

  static Manifest readFrom(MetadataInput input) {
    long term = input.readVarint();
    long attemptNumber = input.readVarint();
    SnapshotSummary summary = SnapshotSummary.readFrom(input);
    return new Manifest(
        term,
        attemptNumber,
        summary,
        getOptionalElement(input.readList(MetadataInput::readObject)),
        getOptionalElement(input.readList(MetadataInput::readObject)),
        input.readList(MetadataInput::readObject),
        getOptionalElement(input.readList(Checkpoint::readFrom)),
        getOptionalElement(
            input.readList(_ -> TableDefinition.decodeDefinition(input.readSlice()))),
        input.readList(BucketCodec::readDelta),
        input.readList(_ ->
            WriterCodec.readDetails(
                input,
                input.readString(),
                input.readVarint(),
                input.readLong(),
                summary.snapshotId())));
  }

  private static <T> @Nullable T getOptionalElement(List<T> elements) {
    return elements.isEmpty() ? null : elements.getFirst();
  }
}
