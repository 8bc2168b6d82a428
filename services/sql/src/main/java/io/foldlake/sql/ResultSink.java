package io.foldlake.sql;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.apache.arrow.vector.types.pojo.Schema;

/** Receives the result of a query, on the query's thread. */
public interface ResultSink {
  void sendSchema(Schema schema);

  /**
   * Sends the header and body of an Arrow record batch, which are valid only during the call.
   * Returns a future that completes when the sink can take more.
   */
  CompletableFuture<?> sendBatch(ByteBuffer header, ByteBuffer body);
}
