package io.foldlake.gateway.sql;

import com.google.protobuf.ByteString;
import io.foldlake.gateway.call.FlightCall;
import io.foldlake.gateway.call.MessageSource;
import io.foldlake.sql.ResultEncoder;
import io.foldlake.sql.ResultSink;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Sends Arrow vectors of any type on a DoGet call. */
final class SqlResultSender implements ResultSink {
  private final FlightCall call;
  private final @Nullable SqlStatement statement;
  private final @Nullable JdbcGuard guard;
  private Schema resultSchema = new Schema(List.of());
  private volatile CompletableFuture<?> readiness = new CompletableFuture<>();

  /**
   * @param statement null for a metadata command
   */
  SqlResultSender(FlightCall call, @Nullable SqlStatement statement) {
    this.call = call;
    this.statement = statement;
    this.guard = statement == null ? null : statement.guard();
  }

  void signalReadiness() {
    readiness.complete(null);
  }

  @Override
  public void sendSchema(Schema schema) {
    if (statement != null) {
      statement.checkResultSchema(schema);
    }
    if (guard != null) {
      guard.checkSchema(schema);
    }
    resultSchema = schema;
    call.sendProtobuf(
        Flight.FlightData.newBuilder()
            .setDataHeader(
                ByteString.copyFrom(MessageSerializer.serializeMetadata(schema, IpcOption.DEFAULT)))
            .build());
  }

  @Override
  public CompletableFuture<?> sendBatch(ByteBuffer header, ByteBuffer body) {
    if (guard != null) {
      guard.checkBatch(resultSchema, header, body);
    }
    call.sendProtobuf(
        Flight.FlightData.newBuilder()
            .setDataHeader(ByteString.copyFrom(header))
            .setDataBody(ByteString.copyFrom(body))
            .build());
    // The future is renewed before the call is examined, so that no signal is missed.
    readiness = new CompletableFuture<>();
    return call.isReady() ? MessageSource.READY : readiness;
  }

  /** Sends a small result without waiting for the client. */
  void sendRows(VectorSchemaRoot rows) {
    ResultEncoder.encodeRows(
        rows,
        (header, body) -> {
          var _ = sendBatch(header, body);
        });
  }
}
