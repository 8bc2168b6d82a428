package io.foldlake.sql;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorLoader;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Schema;

/** Collects the rows of a result as text, and its first column in {@code values}. */
final class CollectingSink implements ResultSink {
  final List<String> values = new ArrayList<>();
  final List<List<String>> rows = new ArrayList<>();
  final CompletableFuture<Schema> schema = new CompletableFuture<>();
  final CompletableFuture<?> firstBatch = new CompletableFuture<>();
  CompletableFuture<?> readiness = CompletableFuture.completedFuture(null);

  @Override
  public void sendSchema(Schema resultSchema) {
    schema.complete(resultSchema);
  }

  @Override
  public CompletableFuture<?> sendBatch(ByteBuffer header, ByteBuffer body) {
    try (var allocator = new RootAllocator();
        VectorSchemaRoot batch = VectorSchemaRoot.create(schema.join(), allocator)) {
      ArrowBuf buffers = allocator.buffer(body.remaining());
      buffers.setBytes(0, body);
      try (ArrowRecordBatch message =
          MessageSerializer.deserializeRecordBatch(Message.getRootAsMessage(header), buffers)) {
        new VectorLoader(batch).load(message);
      }
      for (int row = 0; row < batch.getRowCount(); row++) {
        int rowIndex = row;
        rows.add(
            batch.getFieldVectors().stream()
                .map(vector -> String.valueOf(vector.getObject(rowIndex)))
                .toList());
        values.add(rows.getLast().getFirst());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    firstBatch.complete(null);
    return readiness;
  }
}
