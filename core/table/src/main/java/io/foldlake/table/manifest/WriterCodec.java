package io.foldlake.table.manifest;

import io.foldlake.table.metadata.ColumnChecksums;
import io.foldlake.table.metadata.WriterCommit;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The last fields of a writer's commit, which manifests and writer segments encode alike. */
final class WriterCodec {
  private WriterCodec() {}

  static void writeDetails(MetadataOutput output, WriterCommit commit) {
    output.writeVarint(commit.commitIndex());
    output.writeOptionalString(commit.sourcePosition());
    output.writeVarint(commit.writerEpoch());
    ColumnChecksums checksums = commit.columnChecksums();
    output.writeVarint(checksums == null ? 0 : checksums.schemaSnapshotId() + 1);
    if (checksums != null) {
      ByteBuffer sums = ByteBuffer.allocate(Integer.BYTES * checksums.powerSums().length);
      sums.asIntBuffer().put(checksums.powerSums());
      output.writeBytes(sums.array());
    }
  }

  static WriterCommit readDetails(
      MetadataInput input, String writerId, long sequence, long contentHash, long snapshotId) {
    boolean isVersion1 = input.getVersion() == 1;
    return new WriterCommit(
        writerId,
        sequence,
        contentHash,
        snapshotId,
        input.readInt(),
        input.readOptionalString(),
        isVersion1 ? 0 : input.readVarint(),
        isVersion1 ? null : readChecksums(input));
  }

  private static @Nullable ColumnChecksums readChecksums(MetadataInput input) {
    long schemaSnapshotId = input.readVarint() - 1;
    if (schemaSnapshotId < 0) {
      return null;
    }
    int[] sums = new int[ColumnChecksums.SUM_COUNT];
    ByteBuffer.wrap(input.readBytes()).asIntBuffer().get(sums);
    return new ColumnChecksums(schemaSnapshotId, sums);
  }
}
