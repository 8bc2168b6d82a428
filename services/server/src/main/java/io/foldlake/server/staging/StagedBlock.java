package io.foldlake.server.staging;

import io.foldlake.common.KeyHash;
import io.foldlake.format.ChangeBatch;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import io.foldlake.server.protocol.KeyPosition;
import io.foldlake.server.protocol.SizeSample;
import io.foldlake.table.metadata.TableDefinition;

/** Consecutive rows of one commit, with the bucket of each. */
record StagedBlock(TableSchema schema, ChangeBatch changes, int[] buckets) {
  static StagedBlock createBlock(TableDefinition definition, ChangeBatch changes) {
    return createBlock(definition.schema(), definition.bucketCount(), changes);
  }

  static StagedBlock createBlock(TableSchema schema, int bucketCount, ChangeBatch changes) {
    long[] hashes = encodeKeys(schema, changes).computeHashes();
    int[] buckets = new int[changes.rows().rowCount()];
    for (int row = 0; row < buckets.length; row++) {
      buckets[row] = KeyHash.getBucket(hashes[row], bucketCount);
    }
    return new StagedBlock(schema, changes, buckets);
  }

  KeyPosition getPosition(int row) {
    RowBatch keyRow = changes.rows().selectColumns(schema.keyIndexes()).sliceRows(row, row + 1);
    return SizeSample.truncatePosition(
        buckets[row], KeyColumn.encodeKeys(schema, keyRow).getKey(0));
  }

  static KeyColumn encodeKeys(TableSchema schema, ChangeBatch changes) {
    return KeyColumn.encodeKeys(schema, changes.rows().selectColumns(schema.keyIndexes()));
  }
}
