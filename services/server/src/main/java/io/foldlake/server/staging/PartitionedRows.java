package io.foldlake.server.staging;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.RowBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The rows of several blocks in one batch, in their order, with an index by bucket. Immutable. */
final class PartitionedRows {
  private final ChangeBatch changes;

  // Bucket b has the rows in the range [bucketStarts[b], bucketStarts[b + 1]) of rowsByBucket.
  private final int[] bucketStarts;
  private final int[] rowsByBucket;

  /** The rows {@code [from, to)} of {@code source}, which are those of one commit. */
  record Range(PartitionedRows source, int from, int to) {}

  PartitionedRows(List<StagedBlock> blocks, int bucketCount) {
    List<RowBatch> batches = new ArrayList<>(blocks.size());
    bucketStarts = new int[bucketCount + 1];
    for (StagedBlock block : blocks) {
      batches.add(block.changes().rows());
      for (int bucket : block.buckets()) {
        bucketStarts[bucket + 1]++;
      }
    }
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      bucketStarts[bucket + 1] += bucketStarts[bucket];
    }
    rowsByBucket = new int[bucketStarts[bucketCount]];
    int[] positions = bucketStarts.clone();
    BitSet deletes = new BitSet();
    int row = 0;
    for (StagedBlock block : blocks) {
      BitSet blockDeletes = block.changes().deletes();
      for (int index = blockDeletes.nextSetBit(0);
          index >= 0;
          index = blockDeletes.nextSetBit(index + 1)) {
        deletes.set(row + index);
      }
      for (int bucket : block.buckets()) {
        rowsByBucket[positions[bucket]++] = row++;
      }
    }
    changes = new ChangeBatch(RowBatch.concatenateBatches(batches), deletes);
  }

  ChangeBatch getChanges() {
    return changes;
  }

  /** Returns the indexes of the rows in {@code buckets}. */
  BitSet findRows(BitSet buckets) {
    long[] words = new long[Math.ceilDiv(rowsByBucket.length, Long.SIZE)];
    for (int bucket = buckets.nextSetBit(0); bucket >= 0; bucket = buckets.nextSetBit(bucket + 1)) {
      for (int index = bucketStarts[bucket]; index < bucketStarts[bucket + 1]; index++) {
        words[rowsByBucket[index] >>> 6] |= 1L << rowsByBucket[index];
      }
    }
    return BitSet.valueOf(words);
  }
}
