package io.foldlake.client;

import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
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
  /** Not the common pool, which the application can block. Its idle threads end. */
  private static final Executor DECODING_THREADS =
      new ForkJoinPool(
          Runtime.getRuntime().availableProcessors(),
          BatchLoader::createDecodingThread,
          null,
          false);

  private final BufferAllocator allocator;
  private final BatchDecoder decoder;

  /** The decoders of {@link #startDecoding} that no task uses. */
  private final Queue<BatchDecoder> idleDecoders = new ConcurrentLinkedQueue<>();

  private @Nullable VectorSchemaRoot rows;

  BatchLoader(BufferAllocator allocator) {
    this.allocator = allocator;
    this.decoder = new BatchDecoder(allocator);
  }

  private static ForkJoinWorkerThread createDecodingThread(ForkJoinPool pool) {
    ForkJoinWorkerThread thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
    thread.setName("foldlake-client-decoder");
    return thread;
  }

  /**
   * Decodes a batch with rows on another thread. The caller loads or closes the result before it
   * closes this loader.
   */
  CompletableFuture<BatchDecoder.DecodedBatch> startDecoding(ReceivedBatch batch) {
    return CompletableFuture.supplyAsync(
        () -> {
          BatchDecoder taskDecoder =
              Objects.requireNonNullElseGet(idleDecoders.poll(), () -> new BatchDecoder(allocator));
          try {
            return taskDecoder.decodeBatch(batch.message(), batch.schema());
          } finally {
            idleDecoders.add(taskDecoder);
          }
        },
        DECODING_THREADS);
  }

  /**
   * Returns the rows, which are valid until the next call. Takes over {@code decoded}, if the batch
   * is.
   */
  VectorSchemaRoot loadBatch(ReceivedBatch batch, BatchDecoder.@Nullable DecodedBatch decoded) {
    VectorSchemaRoot root = selectRoot(batch.schema());
    if (decoded == null) {
      decoder.loadBatch(batch.message(), root);
    } else {
      try (decoded) {
        root.clear();
        decoded.loadVectors(root);
      }
    }
    if (batch.skippedCount() > 0) {
      dropLeadingRows(root, batch.skippedCount(), allocator);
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

  static void dropLeadingRows(VectorSchemaRoot all, int droppedCount, BufferAllocator allocator) {
    try (VectorSchemaRoot remainder = VectorSchemaRoot.create(all.getSchema(), allocator)) {
      int remainingCount = all.getRowCount() - droppedCount;
      for (int column = 0; column < all.getFieldVectors().size(); column++) {
        for (int row = 0; row < remainingCount; row++) {
          ArrowValues.copyValue(
              all.getVector(column), droppedCount + row, remainder.getVector(column), row);
        }
      }
      remainder.setRowCount(remainingCount);
      try (var batch = new VectorUnloader(remainder).getRecordBatch()) {
        new VectorLoader(all).load(batch);
      }
    }
  }

  @Override
  public void close() {
    decoder.close();
    idleDecoders.forEach(BatchDecoder::close);
    if (rows != null) {
      rows.close();
    }
  }
}
