package io.foldlake.table.manifest;

import io.foldlake.table.metadata.ObjectRef;

/**
 * A reference to the immutable page that indexes the snapshots from {@code firstSnapshotId} to
 * {@code lastSnapshotId} inclusive. A page of level 0 holds entries; others hold pages of the level
 * below.
 */
public record IndexPage(
    ObjectRef file,
    int level,
    long firstSnapshotId,
    long lastSnapshotId,
    long firstTimestampMillis) {
  boolean overlapsRange(long firstId, long lastId) {
    return firstSnapshotId <= lastId && firstId <= lastSnapshotId;
  }

  void writeTo(MetadataOutput output) {
    output.writeObject(file);
    output.writeVarint(level);
    output.writeVarint(firstSnapshotId);
    output.writeVarint(lastSnapshotId);
    output.writeVarint(firstTimestampMillis);
  }

  static IndexPage readFrom(MetadataInput input) {
    return new IndexPage(
        input.readObject(),
        input.readInt(),
        input.readVarint(),
        input.readVarint(),
        input.readVarint());
  }
}
