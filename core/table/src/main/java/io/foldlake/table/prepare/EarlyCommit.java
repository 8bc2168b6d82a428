package io.foldlake.table.prepare;

import io.foldlake.table.files.SliceId;
import io.foldlake.table.files.UploadQueue;
import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.PositionList;
import io.foldlake.table.positions.DeletedPositions;
import io.foldlake.table.positions.PositionCodec;
import io.foldlake.table.positions.PositionStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** Turns the early chunks of one commit into an owner's part of a snapshot. */
public final class EarlyCommit {
  private EarlyCommit() {}

  /**
   * Starts to write the skipped rows of all changelog files as one object, and returns the output.
   * The chunks of one bucket are in ascending key order.
   */
  public static ChunkOutput combineChunks(
      List<EarlyChunk> chunks, PositionStore positionStore, long epoch) {
    List<ChunkOutput.BucketChange> changes = new ArrayList<>();
    List<ChangelogFile> files = new ArrayList<>();
    List<DeletedPositions> skippedRows = new ArrayList<>();
    for (EarlyChunk chunk : chunks) {
      changes.addAll(chunk.describeBucketChanges());
      chunk
          .findSkippedChanges()
          .forEach((file, rows) -> {
            if (rows.getCardinality() < file.changeCount()) {
              files.add(file);
              skippedRows.add(
                  rows.isEmpty()
                      ? DeletedPositions.EMPTY
                      : new DeletedPositions(Map.of(new SliceId(file.file().id(), 0), rows)));
            }
          });
    }
    UploadQueue uploads = new UploadQueue();
    if (!files.isEmpty()) {
      List<PositionList> lists =
          positionStore.writePositions(
              skippedRows,
              files.getFirst().getFirstBucket(),
              files.getLast().getLastBucket(),
              epoch,
              uploads);
      for (int index = 0; index < files.size(); index++) {
        files.set(index, files.get(index).withSkippedRows(lists.get(index)));
      }
    }
    return new ChunkOutput(changes, files, uploads);
  }

  /** Returns the rows that readers of {@code file} skip, given the bytes of its position list. */
  public static BitSet decodeSkippedRows(ChangelogFile file, ByteBuffer positionList) {
    BitSet rows = new BitSet();
    DeletedPositions.computeDeletionVector(
            List.of(PositionCodec.decodePositions(positionList, file)),
            new SliceId(file.file().id(), 0))
        .forEach((int row) -> rows.set(row));
    return rows;
  }
}
