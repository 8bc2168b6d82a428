package io.foldlake.gateway;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.foldlake.common.FoldlakeException;
import io.foldlake.sql.ResultSink;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.util.concurrent.CompletableFuture;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Schema;

/** Sends Arrow vectors of any type on a DoGet call. */
final class SqlResultSender implements ResultSink {
  /** Larger batches are split, to stay below the 4 MiB that many gRPC clients accept by default. */
  private static final int MAX_BATCH_BYTES = 3 << 20;

  private static final int MAX_ROW_BYTES = 64 << 20;

  private final FlightCall call;
  private volatile CompletableFuture<?> readiness = new CompletableFuture<>();

  SqlResultSender(FlightCall call) {
    this.call = call;
  }

  void signalReadiness() {
    readiness.complete(null);
  }

  @Override
  public void sendSchema(Schema schema) {
    call.sendProtobuf(
        Flight.FlightData.newBuilder()
            .setDataHeader(
                ByteString.copyFrom(MessageSerializer.serializeMetadata(schema, IpcOption.DEFAULT)))
            .build());
  }

  @Override
  public CompletableFuture<?> sendBatch(VectorSchemaRoot batch) {
    sendRows(batch);
    // The future is renewed before the call is examined, so that no signal is missed.
    readiness = new CompletableFuture<>();
    return call.isReady() ? MessageSource.READY : readiness;
  }

  private void sendRows(VectorSchemaRoot rows) {
    try (ArrowRecordBatch message = new VectorUnloader(rows).getRecordBatch()) {
      long bodyBytes = message.computeBodyLength();
      int rowCount = rows.getRowCount();
      if (bodyBytes > MAX_BATCH_BYTES && rowCount > 1) {
        try (VectorSchemaRoot head = rows.slice(0, rowCount / 2);
            VectorSchemaRoot tail = rows.slice(rowCount / 2)) {
          sendRows(head);
          sendRows(tail);
        }
        return;
      }
      if (bodyBytes > MAX_ROW_BYTES) {
        throw FoldlakeException.limitExceeded(
            "a result row has size_bytes=%d; limit=%d", bodyBytes, MAX_ROW_BYTES);
      }
      var body = new ByteArrayOutputStream((int) bodyBytes);
      MessageSerializer.writeBatchBuffers(new WriteChannel(Channels.newChannel(body)), message);
      call.sendProtobuf(
          Flight.FlightData.newBuilder()
              .setDataHeader(
                  ByteString.copyFrom(
                      MessageSerializer.serializeMetadata(message, IpcOption.DEFAULT)))
              .setDataBody(UnsafeByteOperations.unsafeWrap(body.toByteArray()))
              .build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
