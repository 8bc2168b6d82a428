package io.foldlake.client;

import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorLoader;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Decodes batches into one root, which it replaces only when the schema changes. Not thread-safe.
 */
final class BatchLoader implements AutoCloseable {
  private final BufferAllocator allocator;
  private final BatchDecoder decoder;
  private @Nullable VectorSchemaRoot rows;

  BatchLoader(BufferAllocator allocator) {
    this.allocator = allocator;
    this.decoder = new BatchDecoder(allocator);
  }

  /** Returns the rows, which are valid until the next call. */
  VectorSchemaRoot loadBatch(ReceivedBatch batch) {
    VectorSchemaRoot root = selectRoot(batch.schema());
    decoder.loadBatch(batch.message(), root);
    if (batch.skippedCount() > 0) {
      dropLeadingRows(root, batch.skippedCount());
    }
    return root;
  }

  private VectorSchemaRoot selectRoot(Schema schema) {
    if (rows == null || !rows.getSchema().getFields().equals(schema.getFields())) {
      if (rows != null) {
        rows.close();
      }
      rows = VectorSchemaRoot.create(schema, allocator);
    }
    return rows;
  }

  private void dropLeadingRows(VectorSchemaRoot all, int droppedCount) {
    VectorSchemaRoot remainder = VectorSchemaRoot.create(all.getSchema(), allocator);
    int remainingCount = all.getRowCount() - droppedCount;
    for (int column = 0; column < all.getFieldVectors().size(); column++) {
      for (int row = 0; row < remainingCount; row++) {
        remainder.getVector(column).copyFromSafe(droppedCount + row, row, all.getVector(column));
      }
    }
    remainder.setRowCount(remainingCount);
    try (remainder;
        var batch = new VectorUnloader(remainder).getRecordBatch()) {
      new VectorLoader(all).load(batch);
    }
  }

  @Override
  public void close() {
    decoder.close();
    if (rows != null) {
      rows.close();
    }
  }
}
