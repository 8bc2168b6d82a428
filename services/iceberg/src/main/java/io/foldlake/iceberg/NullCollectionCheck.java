package io.foldlake.iceberg;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnTree;
import io.foldlake.format.ColumnType;
import io.foldlake.format.NestedCodec;
import io.foldlake.format.parquet.DataFile;
import io.foldlake.format.parquet.RowReader;
import io.foldlake.runtime.HeapGuard;
import io.foldlake.runtime.Scheduler;
import io.foldlake.table.files.ParallelLoop;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Refuses a snapshot in which PyIceberg would read a null as an empty collection. PyIceberg
 * rebuilds structs, and lists and maps of structs, and drops the validity of the latter two. It
 * passes any other collection on unchanged, with everything in it. Thread-safe.
 */
final class NullCollectionCheck {
  /** The request header with which a client declares that it needs no check. */
  static final String WAIVER_HEADER = "X-Foldlake-Allow-Null-Collections";

  private static final long CACHE_BYTES = 4 << 20;
  private static final int ENTRY_BYTES = 256;
  private static final long BATCH_BYTES = 1 << 20;

  /** The stored page, the decompressed page, the encoded values and their tree. */
  private static final int BATCH_COPY_COUNT = 4;

  private record FileColumn(String tableId, long fileId, int fieldId) {}

  private final Scheduler scheduler;
  private final Cache<FileColumn, RoaringBitmap> misreadRowsByFileColumn =
      Caffeine.newBuilder()
          .maximumWeight(CACHE_BYTES)
          .weigher((FileColumn _, RoaringBitmap rows) -> ENTRY_BYTES + rows.getSizeInBytes())
          .build();

  NullCollectionCheck(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Throws INVALID_ARGUMENT if PyIceberg would misread a row of the snapshot. */
  void checkSnapshot(ExportedSnapshot snapshot) {
    List<ExportedFile> files = snapshot.getFiles();
    for (ColumnDefinition column : snapshot.getSchema().columns()) {
      if (hasRebuiltCollection(column.type())) {
        ParallelLoop.runIterations(
            scheduler, files.size(), index -> checkFile(snapshot, files.get(index), column));
      }
    }
  }

  private void checkFile(ExportedSnapshot snapshot, ExportedFile file, ColumnDefinition column) {
    var key = new FileColumn(snapshot.location().tableId(), file.object().id(), column.fieldId());
    RoaringBitmap rows = misreadRowsByFileColumn.getIfPresent(key);
    if (rows == null) {
      rows = findMisreadRows(snapshot.reader().openDataFile(file.object()), column);
      misreadRowsByFileColumn.put(key, rows);
    }
    if (!rows.isEmpty() && !file.computeMaskedRows(snapshot.reader()).contains(rows)) {
      throw FoldlakeException.invalidArgument(
          "column=%s has a null list or map of structs, which PyIceberg reads as an empty one;"
              + " read the table with the foldlake package or another engine, or replace the nulls."
              + " If no scan selects that column, set the catalog property header.%s=true",
          column.name(), WAIVER_HEADER);
    }
  }

  private static RoaringBitmap findMisreadRows(DataFile file, ColumnDefinition column) {
    RoaringBitmap misreadRows = new RoaringBitmap();
    int rowCount = file.getRowCount();
    long meanRowBytes = 1 + file.getDecodedSizeBytes() / rowCount;
    int batchRowCount = Math.clamp(BATCH_BYTES / meanRowBytes, 1, rowCount);
    RowReader reader = file.createReader(List.of(column), rowCount, false);
    for (int nextRow = 0; nextRow < rowCount; nextRow += batchRowCount) {
      int fromRow = nextRow;
      int toRow = Math.min(rowCount, fromRow + batchRowCount);
      HeapGuard.runWithMemory(
          BATCH_COPY_COUNT * meanRowBytes * batchRowCount,
          () -> {
            var values = (BytesColumn) reader.readRows(fromRow, toRow).columns().getFirst();
            ColumnTree tree = NestedCodec.decodeValues(column.type(), values, 0, toRow - fromRow);
            for (int row = fromRow; row < toRow; row++) {
              if (isMisread(column.type(), tree, row - fromRow)) {
                misreadRows.add(row);
              }
            }
          });
    }
    return misreadRows;
  }

  private static boolean isMisread(ColumnType type, ColumnTree tree, int row) {
    if (tree.isNull(row) || !(tree instanceof ColumnTree.Branch branch)) {
      return isCollectionOfStructs(type);
    }
    if (type.kind() == ColumnType.Kind.STRUCT) {
      for (int index = 0; index < branch.children().size(); index++) {
        if (isMisread(type.getChildType(index), branch.children().get(index), row)) {
          return true;
        }
      }
    } else if (isCollectionOfStructs(type)) {
      for (int entry = branch.offsets()[row]; entry < branch.offsets()[row + 1]; entry++) {
        if (isMisread(type.getChildType(0), branch.children().getFirst(), entry)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean hasRebuiltCollection(ColumnType type) {
    return type.kind() == ColumnType.Kind.STRUCT
        ? type.children().stream().anyMatch(child -> hasRebuiltCollection(child.type()))
        : isCollectionOfStructs(type);
  }

  private static boolean isCollectionOfStructs(ColumnType type) {
    return switch (type.kind()) {
      case LIST -> type.getChildType(0).kind() == ColumnType.Kind.STRUCT;
      case MAP -> type.getChildType(0).getChildType(1).kind() == ColumnType.Kind.STRUCT;
      default -> false;
    };
  }
}
