package io.foldlake.server.staging;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.SchemaConversion;
import io.foldlake.format.TableSchema;
import io.foldlake.server.protocol.KeyPosition;
import io.foldlake.table.metadata.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Collects the rows of staged blocks that are in a bucket set and a position range. */
final class RowSelection {
  private final KeyPosition from;
  private final KeyPosition to;
  private final @Nullable TableSchema targetSchema;
  private final BitSet buckets;
  private final byte[] bucketFlags;
  private final List<RowBatch> sources = new ArrayList<>();
  private final Map<PartitionedRows, PartitionedSource> partitionedSources = new HashMap<>();
  private final BitSet deletes = new BitSet();
  private int[] sourceIndexes = new int[1024];
  private int[] rowIndexes = new int[1024];
  private int rowCount;
  private int sourceRowCount;

  private record PartitionedSource(int index, BitSet selectedRows) {}

  RowSelection(
      BitSet requestedBuckets,
      KeyPosition from,
      KeyPosition to,
      @Nullable TableSchema targetSchema) {
    this.targetSchema = targetSchema;
    this.from = from;
    this.to = to;
    buckets = new BitSet();
    buckets.set(from.bucket(), to.key().length == 0 ? to.bucket() : to.bucket() + 1);
    buckets.and(requestedBuckets);
    bucketFlags = new byte[TableDefinition.MAX_BUCKET_COUNT];
    buckets.stream().forEach(bucket -> bucketFlags[bucket] = 1);
  }

  /** Returns a selection of the same range, without rows and without a conversion. */
  RowSelection createEmptySelection() {
    return new RowSelection(buckets, from, to, null);
  }

  KeyPosition getFrom() {
    return from;
  }

  KeyPosition getTo() {
    return to;
  }

  /** Returns whether a bucket from {@code firstBucket} to {@code lastBucket} is selected. */
  boolean hasBucketBetween(int firstBucket, int lastBucket) {
    int bucket = buckets.nextSetBit(firstBucket);
    return bucket >= 0 && bucket <= lastBucket;
  }

  int getBucketCount() {
    return buckets.cardinality();
  }

  /** Returns whether {@link #addRange} can be used: for whole buckets in their staged schema. */
  boolean acceptsRanges() {
    return targetSchema == null && !hasKeyBounds();
  }

  private boolean hasKeyBounds() {
    return from.key().length > 0 || to.key().length > 0;
  }

  private void ensureCapacity(int addedRowCount) {
    if (rowIndexes.length <= rowCount + addedRowCount) {
      rowIndexes = Arrays.copyOf(rowIndexes, 2 * (rowCount + addedRowCount));
      sourceIndexes = Arrays.copyOf(sourceIndexes, rowIndexes.length);
    }
  }

  void addRange(PartitionedRows.Range range) {
    PartitionedSource source = partitionedSources.get(range.source());
    if (source == null) {
      source = new PartitionedSource(sources.size(), range.source().findRows(buckets));
      partitionedSources.put(range.source(), source);
      sources.add(range.source().getChanges().rows());
    }
    ensureCapacity(range.to() - range.from());
    BitSet sourceDeletes = range.source().getChanges().deletes();
    for (int row = source.selectedRows().nextSetBit(range.from());
        row >= 0 && row < range.to();
        row = source.selectedRows().nextSetBit(row + 1)) {
      if (sourceDeletes.get(row)) {
        deletes.set(rowCount);
      }
      sourceIndexes[rowCount] = source.index();
      rowIndexes[rowCount++] = row;
    }
  }

  void addBlock(StagedBlock block) {
    int[] rowBuckets = block.buckets();
    ensureCapacity(rowBuckets.length);
    int end = rowCount;
    for (int row = 0; row < rowBuckets.length; row++) {
      // Branch-free, because the outcome is unpredictable.
      rowIndexes[end] = row;
      end += bucketFlags[rowBuckets[row]];
    }
    if (hasKeyBounds()) {
      end = removeKeysOutsideRange(block, end);
    }
    if (end == rowCount) {
      return;
    }
    Arrays.fill(sourceIndexes, rowCount, end, sources.size());
    BitSet blockDeletes = block.changes().deletes();
    if (!blockDeletes.isEmpty()) {
      for (int index = rowCount; index < end; index++) {
        if (blockDeletes.get(rowIndexes[index])) {
          deletes.set(index);
        }
      }
    }
    sources.add(
        targetSchema == null
            ? block.changes().rows()
            : SchemaConversion.convertRows(block.changes().rows(), block.schema(), targetSchema));
    sourceRowCount += rowBuckets.length;
    rowCount = end;
  }

  private int removeKeysOutsideRange(StagedBlock block, int end) {
    KeyColumn keys = StagedBlock.encodeKeys(block.schema(), block.changes());
    int newEnd = rowCount;
    for (int index = rowCount; index < end; index++) {
      int row = rowIndexes[index];
      int bucket = block.buckets()[row];
      if ((bucket != from.bucket() || keys.compareKey(row, from.key()) >= 0)
          && (bucket != to.bucket() || keys.compareKey(row, to.key()) < 0)) {
        rowIndexes[newEnd++] = row;
      }
    }
    return newEnd;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the selected rows, of which there must be at least one. */
  ChangeBatch buildChanges() {
    RowBatch rows =
        rowCount == sourceRowCount && partitionedSources.isEmpty()
            ? RowBatch.concatenateBatches(sources)
            : RowBatch.gatherRows(sources, sourceIndexes, rowIndexes, rowCount);
    return new ChangeBatch(rows, deletes);
  }
}
