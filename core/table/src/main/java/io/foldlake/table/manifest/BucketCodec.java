package io.foldlake.table.manifest;

import io.foldlake.table.metadata.BucketDelta;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.HashRange;
import io.foldlake.table.metadata.PositionList;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.SortedRun;
import org.jspecify.annotations.Nullable;

/** Encodes bucket states and their deltas. */
final class BucketCodec {
  /** The first version with shared slices and row count adjustments. */
  private static final int SPLITS_VERSION = 5;

  private BucketCodec() {}

  static void writeState(MetadataOutput output, BucketState state) {
    output.writeVarint(state.bucket());
    output.writeId(state.version());
    output.writeVarint(state.liveRowCount());
    writeAdjustment(output, state.rowCountAdjustment());
    output.writeList(state.runs(), run -> writeRun(output, run));
  }

  static BucketState readState(MetadataInput input) {
    return new BucketState(
        input.readInt(),
        input.readId(),
        input.readVarint(),
        readAdjustment(input),
        input.readList(BucketCodec::readRun));
  }

  static void writeDelta(MetadataOutput output, BucketDelta delta) {
    output.writeVarint(delta.bucket());
    output.writeId(delta.baseVersion());
    output.writeId(delta.version());
    output.writeVarint(delta.liveRowCount());
    writeAdjustment(output, delta.rowCountAdjustment());
    output.writeList(delta.removedRunIds(), output::writeId);
    output.writeList(
        delta.addedRuns(),
        added -> {
          output.writeVarint(added.runIndex());
          writeRun(output, added.run());
        });
  }

  static BucketDelta readDelta(MetadataInput input) {
    return new BucketDelta(
        input.readInt(),
        input.readId(),
        input.readId(),
        input.readVarint(),
        readAdjustment(input),
        input.readList(MetadataInput::readId),
        input.readList(BucketCodec::readAddedRun));
  }

  private static BucketDelta.AddedRun readAddedRun(MetadataInput input) {
    return new BucketDelta.AddedRun(input.readInt(), readRun(input));
  }

  private static void writeRun(MetadataOutput output, SortedRun run) {
    output.writeId(run.runId());
    output.writeList(run.slices(), slice -> writeSlice(output, slice));
    output.writeList(run.positionLists(), positions -> writePositionList(output, positions));
  }

  private static SortedRun readRun(MetadataInput input) {
    return new SortedRun(
        input.readId(),
        input.readList(BucketCodec::readSlice),
        input.readList(BucketCodec::readPositionList));
  }

  private static void writeSlice(MetadataOutput output, Slice slice) {
    output.writeObject(slice.file());
    output.writeVarint(slice.fileRowCount());
    output.writeVarint(slice.firstRow());
    output.writeVarint(slice.rowCount());
    output.writeVarint(slice.tombstoneCount());
    output.writeVarint(slice.decodedBytes());
    output.writeKey(slice.firstKey());
    output.writeKey(slice.lastKey());
    output.writeVarint(slice.schemaSnapshotId());
    HashRange range = slice.ownRange();
    output.writeVarint(range == null ? 0 : range.bucketCount());
    if (range != null) {
      output.writeVarint(range.bucket());
    }
  }

  private static Slice readSlice(MetadataInput input) {
    return new Slice(
        input.readObject(),
        input.readInt(),
        input.readInt(),
        input.readInt(),
        input.readInt(),
        input.readVarint(),
        input.readKey(),
        input.readKey(),
        input.readVarint(),
        readOwnRange(input));
  }

  private static @Nullable HashRange readOwnRange(MetadataInput input) {
    int bucketCount = input.getVersion() < SPLITS_VERSION ? 0 : input.readInt();
    return bucketCount == 0 ? null : new HashRange(input.readInt(), bucketCount);
  }

  private static void writeAdjustment(MetadataOutput output, long adjustment) {
    output.writeVarint((adjustment << 1) ^ (adjustment >> 63));
  }

  private static long readAdjustment(MetadataInput input) {
    long zigzag = input.getVersion() < SPLITS_VERSION ? 0 : input.readVarint();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  static void writePositionList(MetadataOutput output, PositionList positions) {
    output.writeObject(positions.file());
    output.writeVarint(positions.offset());
    output.writeVarint(positions.length());
  }

  static PositionList readPositionList(MetadataInput input) {
    return new PositionList(input.readObject(), input.readInt(), input.readInt());
  }
}
