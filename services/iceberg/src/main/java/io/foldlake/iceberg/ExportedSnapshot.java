package io.foldlake.iceberg;

import io.foldlake.format.TableSchema;
import io.foldlake.iceberg.ExportedFile.LiveSlice;
import io.foldlake.server.api.SnapshotReader;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Slice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A snapshot as whole data files, which is how Iceberg sees it.
 *
 * @param timestampMillis the wall-clock time of the snapshot
 * @param filesById in the order of their first buckets, so that neighbours share position lists
 */
record ExportedSnapshot(
    SnapshotLocation location,
    long recoveryCount,
    SnapshotReader reader,
    long timestampMillis,
    Map<Long, ExportedFile> filesById) {
  static ExportedSnapshot collectFiles(
      SnapshotLocation location, SnapshotReader reader, TableHandle table) {
    Map<Long, ExportedFile> files = new LinkedHashMap<>();
    for (BucketState bucket : reader.getSnapshot().getBuckets()) {
      for (int runIndex = 0; runIndex < bucket.runs().size(); runIndex++) {
        for (Slice slice : bucket.runs().get(runIndex).slices()) {
          files
              .computeIfAbsent(
                  slice.file().id(),
                  _ -> new ExportedFile(slice.file(), slice.fileRowCount(), new ArrayList<>()))
              .slices()
              .add(new LiveSlice(bucket.bucket(), runIndex, slice));
        }
      }
    }
    return new ExportedSnapshot(
        location,
        table.getRecoveryCount(),
        reader,
        table.getClockSteps().convertToWallTime(reader.getSnapshot().getTimestampMillis()),
        files);
  }

  TableSchema getSchema() {
    return reader.getSnapshot().getDefinition().schema();
  }

  List<ExportedFile> getFiles() {
    return List.copyOf(filesById.values());
  }

  long countStoredRows() {
    return filesById.values().stream().mapToLong(ExportedFile::rowCount).sum();
  }

  long countMaskedRows() {
    return countStoredRows() - reader.getSnapshot().countLiveRows();
  }
}
