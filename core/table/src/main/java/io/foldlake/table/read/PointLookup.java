package io.foldlake.table.read;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.RowBatch;
import io.foldlake.format.RowBatchBuilder;
import io.foldlake.format.RowEncoder;
import io.foldlake.format.TableSchema;
import io.foldlake.runtime.HeapGuard;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a lookup found, in request order, and for each the index of its key in the request.
 */
public record PointLookup(RowBatch rows, int[] requestIndexes) {
  /** The most that one result holds, in multiples of the slice size: 128 MiB by default. */
  private static final int MAX_RESULT_SLICE_COUNT = 4;

  /** The pages, the fetched rows and the result. */
  private static final int COPY_COUNT = 3;

  private static final long MIN_EXPECTED_BYTES = 1 << 20;

  /** Looks up {@code keyRows}, the key columns in key order, in which a key can repeat. */
  public static PointLookup lookUpRows(
      SliceStore store,
      TableDefinition definition,
      IntFunction<BucketState> buckets,
      RowBatch keyRows) {
    TableSchema schema = definition.schema();
    SortedKeys keys = SortedKeys.sortKeys(definition, keyRows);
    List<SliceMatches> matches = new ArrayList<>();
    KeySearch.findRows(store, schema, keys, buckets).forEach(matches::addAll);
    if (matches.isEmpty()) {
      return new PointLookup(new RowBatchBuilder(schema.columns()).buildBatch(), new int[0]);
    }
    long maxBytes = MAX_RESULT_SLICE_COUNT * store.getLimits().sliceBytes();
    long estimatedBytes =
        FetchedRows.estimateRows(schema, matches, 0, keys.getKeyCount()).totalBytes();
    // Rows that exceed the estimate are dropped, and read again with more memory.
    for (long expectedBytes = estimatedBytes + estimatedBytes / 8 + MIN_EXPECTED_BYTES;
        ;
        expectedBytes *= 4) {
      long limitBytes = Math.min(expectedBytes, maxBytes);
      PointLookup lookup =
          HeapGuard.<@Nullable PointLookup>callWithMemory(
              COPY_COUNT * limitBytes, () -> readRows(store, schema, keys, matches, limitBytes));
      if (lookup != null) {
        return lookup;
      }
      if (limitBytes == maxBytes) {
        throw createLimitError(keyRows.rowCount(), maxBytes);
      }
    }
  }

  /** Returns null if there are several rows and they exceed {@code maxBytes}. */
  private static @Nullable PointLookup readRows(
      SliceStore store,
      TableSchema schema,
      SortedKeys keys,
      List<SliceMatches> matches,
      long maxBytes) {
    FetchedRows fetched =
        FetchedRows.fetchRows(
            store, schema, RowEncoder.NONE, matches, 0, keys.getKeyCount(), maxBytes);
    if (fetched == null) {
      return null;
    }
    int[] keyIndexes = new int[keys.groupStarts()[keys.getKeyCount()]];
    long sizeBytes = fetched.sizeBytes();
    for (int key = 0; key < keys.getKeyCount(); key++) {
      int from = keys.groupStarts()[key];
      int to = keys.groupStarts()[key + 1];
      for (int index = from; index < to; index++) {
        keyIndexes[keys.rowOrder()[index]] = key;
      }
      if (to - from > 1 && fetched.sourceIndexes()[key] != FetchedRows.ABSENT) {
        sizeBytes +=
            (to - from - 1)
                * fetched
                    .sources()
                    .get(fetched.sourceIndexes()[key])
                    .getSizeBytes(fetched.rowIndexes()[key], fetched.rowIndexes()[key] + 1);
        if (sizeBytes > maxBytes) {
          return null;
        }
      }
    }
    HeapGuard.awaitMemory(sizeBytes);
    int[] requestIndexes = new int[keyIndexes.length];
    int[] sourceIndexes = new int[keyIndexes.length];
    int[] rowIndexes = new int[keyIndexes.length];
    int foundCount = 0;
    for (int request = 0; request < keyIndexes.length; request++) {
      if (fetched.sourceIndexes()[keyIndexes[request]] != FetchedRows.ABSENT) {
        requestIndexes[foundCount] = request;
        sourceIndexes[foundCount] = fetched.sourceIndexes()[keyIndexes[request]];
        rowIndexes[foundCount++] = fetched.rowIndexes()[keyIndexes[request]];
      }
    }
    return new PointLookup(
        RowBatch.gatherRows(fetched.sources(), sourceIndexes, rowIndexes, foundCount),
        Arrays.copyOf(requestIndexes, foundCount));
  }

  private static FoldlakeException createLimitError(int keyCount, long maxBytes) {
    return new FoldlakeException(
        ErrorCode.LIMIT_EXCEEDED,
        "the rows of key_count=%d exceed max_lookup_bytes=%d; look up fewer keys per batch"
            .formatted(keyCount, maxBytes));
  }
}
