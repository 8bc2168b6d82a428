package io.foldlake.sql;

import java.util.concurrent.CompletableFuture;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;

/** Receives the result of a query, on the query's thread. */
public interface ResultSink {
  void sendSchema(Schema schema);

  /**
   * Sends rows that are valid only during the call. Returns a future that completes when the sink
   * can take more.
   */
  CompletableFuture<?> sendBatch(VectorSchemaRoot batch);
}
