package io.foldlake.table.read;

import io.foldlake.common.FoldlakeException;
import io.foldlake.format.Column;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import io.foldlake.table.files.ResidentFile;
import io.foldlake.table.files.SliceKeys;
import io.foldlake.table.files.SliceReader;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.SortedRun;
import io.foldlake.table.metadata.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;

/**
 * Reads the tombstones of a table with a version column, which hold the versions of deletes. One
 * with a null version counts as absent.
 */
public final class Tombstones {
  /** The indexes of the keys whose current row is a tombstone, and by key index their versions. */
  public record Versions(BitSet keys, long[] versions) {
    public static final Versions NONE = new Versions(new BitSet(), new long[0]);
  }

  private Tombstones() {}

  /** Returns the versions of the tombstones that a search for {@code keyCount} keys matched. */
  public static Versions readVersions(
      SliceStore store, TableDefinition definition, List<SliceMatches> tombstones, int keyCount) {
    TableSchema schema = definition.schema();
    int versionIndex = definition.options().merge().findVersionIndex(schema);
    Versions found = new Versions(new BitSet(), new long[tombstones.isEmpty() ? 0 : keyCount]);
    for (SliceMatches matches : tombstones) {
      Slice slice = matches.slice();
      int[] rows = Arrays.stream(matches.rows()).map(row -> slice.firstRow() + row).toArray();
      ResidentFile resident = matches.resident();
      RowBatch versions;
      try {
        versions =
            resident != null
                ? resident
                    .getRows()
                    .selectColumns(List.of(versionIndex))
                    .selectRows(rows, 0, rows.length)
                : store
                    .openFile(slice.file())
                    .gatherRows(List.of(schema.columns().get(versionIndex)), rows, 0, rows.length);
      } catch (FoldlakeException e) {
        throw KeyFailureException.createForFile(e, slice.file(), tombstones);
      }
      var column = (LongColumn) versions.columns().getFirst();
      for (int index = 0; index < rows.length; index++) {
        found.keys().set(matches.keyIndexes()[index], !column.isNull(index));
        found.versions()[matches.keyIndexes()[index]] = column.values()[index];
      }
    }
    return found;
  }

  /** Looks up {@code keyRows}. The result is indexed like them. */
  public static Versions lookUpVersions(
      SliceStore store,
      TableDefinition definition,
      IntFunction<BucketState> buckets,
      RowBatch keyRows) {
    return lookUpVersions(store, definition, buckets, keyRows, _ -> true);
  }

  private static Versions lookUpVersions(
      SliceStore store,
      TableDefinition definition,
      IntFunction<BucketState> buckets,
      RowBatch keyRows,
      Predicate<Slice> isIncluded) {
    SortedKeys keys = SortedKeys.sortKeys(definition, keyRows);
    List<SliceMatches> tombstones = new ArrayList<>();
    KeySearch.findRows(store, definition.schema(), keys, buckets, tombstones);
    tombstones.removeIf(matches -> !isIncluded.test(matches.slice()));
    Versions sorted = readVersions(store, definition, tombstones, keys.getKeyCount());
    Versions found = new Versions(new BitSet(), new long[keyRows.rowCount()]);
    sorted.keys().stream()
        .forEach(key -> {
          for (int index = keys.groupStarts()[key]; index < keys.groupStarts()[key + 1]; index++) {
            found.keys().set(keys.rowOrder()[index]);
            found.versions()[keys.rowOrder()[index]] = sorted.versions()[key];
          }
        });
    return found;
  }

  /** Passes the key columns of all stored tombstones in batches, superseded ones included. */
  public static void visitKeys(
      SliceStore store, TableSchema schema, BucketState bucket, Consumer<RowBatch> visitor) {
    for (SortedRun run : bucket.runs()) {
      for (Slice slice : run.slices()) {
        if (slice.tombstoneCount() > 0) {
          visitKeys(store, schema, slice, visitor);
        }
      }
    }
  }

  /**
   * Returns the key columns and the version column of the keys whose current row is a tombstone,
   * each once and in a fixed order. It holds those of one slice at a time.
   */
  public static Iterator<RowBatch> scanDeletedKeys(
      SliceStore store, TableDefinition definition, BucketState bucket) {
    TableSchema schema = definition.schema();
    List<Slice> slices = bucket.runs().stream().flatMap(run -> run.slices().stream()).toList();
    return slices.stream()
        .filter(slice -> slice.tombstoneCount() > 0)
        .<RowBatch>mapMulti((slice, output) ->
            visitKeys(
                store,
                schema,
                slice,
                keyRows -> output.accept(selectCurrent(store, definition, bucket, slice, keyRows))))
        .iterator();
  }

  /** Returns, with their versions, those keys of {@code slice} that no later row supersedes. */
  private static RowBatch selectCurrent(
      SliceStore store,
      TableDefinition definition,
      BucketState bucket,
      Slice slice,
      RowBatch keyRows) {
    Versions found =
        lookUpVersions(
            store,
            definition,
            _ -> bucket,
            keyRows,
            other -> other.file().equals(slice.file()) && other.firstRow() == slice.firstRow());
    List<Column> columns = new ArrayList<>(keyRows.columns());
    columns.add(new LongColumn(keyRows.rowCount(), found.versions(), null));
    int[] rows = found.keys().stream().toArray();
    return new RowBatch(keyRows.rowCount(), columns).selectRows(rows, 0, rows.length);
  }

  private static void visitKeys(
      SliceStore store, TableSchema schema, Slice slice, Consumer<RowBatch> visitor) {
    RoaringBitmap foreignRows = SliceKeys.readForeignRows(store, schema, slice);
    var reader = new SliceReader(store, schema, slice);
    for (var batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
      int from = batch.from();
      int firstRow = batch.firstRow();
      int[] rows =
          batch.tombstones().get(from, batch.to()).stream()
              .map(row -> from + row)
              .filter(row -> !foreignRows.contains(firstRow + row))
              .toArray();
      if (rows.length > 0) {
        visitor.accept(
            batch.loadRows().selectColumns(schema.keyIndexes()).selectRows(rows, 0, rows.length));
      }
    }
  }
}
