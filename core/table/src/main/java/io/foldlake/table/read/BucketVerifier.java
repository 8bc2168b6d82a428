package io.foldlake.table.read;

import static java.util.Objects.requireNonNull;

import io.foldlake.common.KeyHash;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.TableSchema;
import io.foldlake.format.parquet.RowReader;
import io.foldlake.table.files.KeyBounds;
import io.foldlake.table.files.SliceId;
import io.foldlake.table.files.SliceKeys;
import io.foldlake.table.files.SliceReader;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.HashRange;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.SortedRun;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.positions.DeletedPositions;
import io.foldlake.table.positions.PositionStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Checks a bucket by merging all its rows by key, independently of compaction's merge, and
 * comparing the outcome for each key with the deletion vectors that a scan applies.
 */
public final class BucketVerifier {
  private static final int MAX_VIOLATION_COUNT = 100;

  private final SliceStore store;
  private final TableDefinition definition;
  private final BucketState bucket;
  private final List<DeletedPositions> positions;
  private final List<String> violations = new ArrayList<>();
  private long liveRowCount;

  private BucketVerifier(
      SliceStore store,
      PositionStore positionStore,
      TableDefinition definition,
      BucketState bucket) {
    this.store = store;
    this.definition = definition;
    this.bucket = bucket;
    positions = positionStore.loadPositions(bucket.runs());
  }

  /** Returns the most heap that the verification of one of {@code buckets} holds. */
  public static long estimatePeakBytes(TableSchema schema, List<BucketState> buckets) {
    var values = new ReaderMemory(schema.columns());
    var keys = new ReaderMemory(schema.getKeyColumns());
    long peakBytes = 0;
    for (BucketState bucket : buckets) {
      // The batches and the read-ahead of all cursors are the scan's output.
      long sizeBytes = values.estimateScanBytes(bucket, 2L * RowReader.READ_AHEAD_BYTES);
      for (SortedRun run : bucket.runs()) {
        sizeBytes += run.slices().stream().mapToLong(keys::estimatePageBytes).max().orElse(0);
      }
      peakBytes = Math.max(peakBytes, sizeBytes);
    }
    return peakBytes;
  }

  /** Returns a description of each violation, up to a bound. */
  public static List<String> verifyBucket(
      SliceStore store,
      PositionStore positionStore,
      TableDefinition definition,
      BucketState bucket) {
    BucketVerifier verifier = new BucketVerifier(store, positionStore, definition, bucket);
    verifier.mergeRuns();
    return verifier.violations;
  }

  private void mergeRuns() {
    PriorityQueue<Cursor> cursors =
        new PriorityQueue<>((left, right) -> {
          int order = Arrays.compareUnsigned(left.key, right.key);
          return order != 0 ? order : Integer.compare(right.runIndex, left.runIndex);
        });
    for (int runIndex = 0; runIndex < bucket.runs().size(); runIndex++) {
      advanceCursor(new Cursor(runIndex), cursors);
    }
    while (!cursors.isEmpty()) {
      Cursor newest = cursors.remove();
      byte[] key = newest.key;
      if (newest.isTombstone != newest.isDeleted) {
        reportKey(
            newest,
            newest.isTombstone
                ? "tombstone is not marked as deleted"
                : "newest row is marked as deleted, so a scan omits it");
      }
      boolean hasLiveRow = !newest.isDeleted;
      advanceCursor(newest, cursors);
      while (!cursors.isEmpty() && Arrays.equals(cursors.element().key, key)) {
        Cursor older = cursors.remove();
        if (!older.isDeleted) {
          reportKey(
              older,
              hasLiveRow ? "key has two live rows" : "superseded row is not marked as deleted");
          hasLiveRow = true;
        }
        advanceCursor(older, cursors);
      }
    }
    if (liveRowCount != bucket.liveRowCount()) {
      // Not subject to the bound, since it summarizes the other violations.
      violations.add(
          "bucket=%d: live_row_count=%d differs from scanned_row_count=%d"
              .formatted(bucket.bucket(), bucket.liveRowCount(), liveRowCount));
    }
  }

  private void advanceCursor(Cursor cursor, PriorityQueue<Cursor> cursors) {
    if (cursor.readRow()) {
      cursors.add(cursor);
    }
  }

  private void reportKey(Cursor cursor, String problem) {
    reportSlice(cursor, "key=%s: %s".formatted(KeyBounds.formatLowerBound(cursor.key), problem));
  }

  private void reportSlice(Cursor cursor, String problem) {
    if (violations.size() < MAX_VIOLATION_COUNT) {
      Slice slice = requireNonNull(cursor.slice);
      violations.add(
          "bucket=%d run_index=%d file=%s first_row=%d: %s"
              .formatted(
                  bucket.bucket(),
                  cursor.runIndex,
                  slice.file().getName(store.getObjects().tableId()),
                  slice.firstRow(),
                  problem));
    }
  }

  /** Visits every row of one run, and checks what concerns that run alone. */
  private final class Cursor {
    private final int runIndex;
    private final Iterator<Slice> slices;
    private @Nullable Slice slice;
    private @Nullable SliceReader reader;
    private SliceReader.@Nullable Batch batch;
    private DeletionVector deletionVector = new DeletionVector(new RoaringBitmap());
    private RoaringBitmap foreignRows = new RoaringBitmap();
    private int nextRow;
    private int tombstoneCount;
    private boolean hasKey;
    private byte[] key = new byte[0];
    private boolean isTombstone;
    private boolean isDeleted;

    Cursor(int runIndex) {
      this.runIndex = runIndex;
      slices = bucket.runs().get(runIndex).slices().iterator();
    }

    /** Skips the foreign rows of shared slices, which only count towards the live rows. */
    boolean readRow() {
      boolean hasRow;
      do {
        hasRow = readStoredRow();
      } while (hasRow && foreignRows.contains(requireNonNull(batch).firstRow() + nextRow - 1));
      return hasRow;
    }

    private boolean readStoredRow() {
      while (batch == null || nextRow == batch.to()) {
        batch = reader == null ? null : reader.readBatch();
        nextRow = 0;
        if (batch == null && !openNextSlice()) {
          return false;
        }
      }
      byte[] previousKey = key;
      key = batch.keys().getKey(nextRow);
      if (hasKey && Arrays.compareUnsigned(previousKey, key) >= 0) {
        reportKey(this, "key is not above its predecessor");
      }
      hasKey = true;
      isTombstone = batch.tombstones().get(nextRow);
      isDeleted = deletionVector.isDeleted(batch.firstRow() + nextRow);
      liveRowCount += isDeleted ? 0 : 1;
      nextRow++;
      return true;
    }

    private boolean openNextSlice() {
      if (slice != null && tombstoneCount != slice.tombstoneCount()) {
        reportSlice(
            this,
            "tombstone_count=%d differs from stored_tombstone_count=%d"
                .formatted(slice.tombstoneCount(), tombstoneCount));
      }
      if (!slices.hasNext()) {
        return false;
      }
      slice = slices.next();
      tombstoneCount = 0;
      verifyRows(slice);
      reader = SliceReader.createKeyReader(store, definition.schema(), slice, bucket.runs().size());
      foreignRows = SliceKeys.readForeignRows(store, definition.schema(), slice);
      RoaringBitmap deletedRows =
          DeletedPositions.computeDeletionVector(positions, SliceId.of(slice));
      if (!deletedRows.isEmpty()
          && Integer.compareUnsigned(deletedRows.last(), slice.rowCount()) >= 0) {
        reportSlice(
            this,
            "deleted position=%d is outside row_count=%d"
                .formatted(deletedRows.last(), slice.rowCount()));
      }
      deletionVector = new DeletionVector(deletedRows.selectRange(0, slice.rowCount()));
      return true;
    }

    /** Reads the values of one slice at a time, so that the cursors of all runs hold only keys. */
    private void verifyRows(Slice source) {
      var rowReader = new SliceReader(store, definition.schema(), source);
      for (SliceReader.Batch rows; (rows = rowReader.readBatch()) != null; ) {
        verifyBatch(source, rows);
      }
    }

    /**
     * Checks that a lookup, which relies on the bucket, the bounds and the file's filter, reaches
     * each key.
     */
    private void verifyBatch(Slice source, SliceReader.Batch rows) {
      var _ = rows.loadRows(); // Reading the values verifies them.
      KeyColumn keys = rows.keys();
      long[] hashes = keys.computeHashes();
      tombstoneCount += rows.tombstones().cardinality();
      HashRange range = source.ownRange();
      long misplacedCount =
          Arrays.stream(hashes)
              .filter(hash -> range == null || range.containsHash(hash))
              .filter(hash -> KeyHash.getBucket(hash, definition.bucketCount()) != bucket.bucket())
              .count();
      if (misplacedCount > 0) {
        reportSlice(this, "key_count=%d keys belong to another bucket".formatted(misplacedCount));
        return;
      }
      int[] keyIndexes = IntStream.range(0, keys.rowCount()).toArray();
      int from = KeyBounds.findRangeStart(source, keys, keyIndexes, 0, keyIndexes.length);
      int to = KeyBounds.findRangeEnd(source, keys, keyIndexes, from, keyIndexes.length);
      int foundCount =
          store
              .openFile(source.file())
              .findKeys(
                  keys,
                  hashes,
                  keyIndexes,
                  from,
                  to,
                  source.firstRow(),
                  source.firstRow() + source.rowCount(),
                  new int[to - from],
                  new int[to - from]);
      if (foundCount != keyIndexes.length) {
        reportSlice(
            this,
            "key_count=%d keys are outside the slice's bounds or its file's index"
                .formatted(keyIndexes.length - foundCount));
      }
    }
  }
}
