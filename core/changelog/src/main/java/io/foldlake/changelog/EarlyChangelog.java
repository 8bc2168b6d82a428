package io.foldlake.changelog;

import io.foldlake.format.TableSchema;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Reads a changelog file that was written before its snapshot id was known. */
public final class EarlyChangelog {
  private EarlyChangelog() {}

  /**
   * Returns an ordinary changelog file of {@code snapshotId} with the changes of one batch.
   *
   * @param skippedRows the rows to omit, as indexes in the whole file
   */
  public static ByteBuffer rewriteBatch(
      ChangelogReader reader,
      int batchIndex,
      BitSet skippedRows,
      TableSchema schema,
      long snapshotId) {
    int firstRow = 0;
    for (int index = 0; index < batchIndex; index++) {
      firstRow += Arrays.stream(reader.getBucketRanges(index).rowCounts()).sum();
    }
    ChangelogBatch batch = reader.readBatch(batchIndex);
    BucketRanges ranges = batch.getBucketRanges();
    byte[] kinds = batch.decodeKinds();
    int[] commitIndexes = batch.decodeCommitIndexes();
    int[] rowIndexes = new int[kinds.length];
    int[] buckets = new int[kinds.length];
    int keptCount = 0;
    for (int range = 0, row = 0; range < ranges.buckets().length; range++) {
      for (int endRow = row + ranges.rowCounts()[range]; row < endRow; row++) {
        if (!skippedRows.get(firstRow + row)) {
          kinds[keptCount] = kinds[row];
          commitIndexes[keptCount] = commitIndexes[row];
          buckets[keptCount] = ranges.buckets()[range];
          rowIndexes[keptCount++] = row;
        }
      }
    }
    ChangelogWriter writer = new ChangelogWriter(schema, snapshotId);
    writer.appendChanges(
        List.of(batch.decodeRows(schema.columns())),
        new int[keptCount],
        rowIndexes,
        kinds,
        commitIndexes,
        buckets,
        keptCount);
    List<ByteBuffer> parts = writer.finishFile();
    ByteBuffer content = ByteBuffer.allocate(parts.stream().mapToInt(ByteBuffer::remaining).sum());
    parts.forEach(content::put);
    return content.flip();
  }
}
