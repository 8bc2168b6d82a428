package io.foldlake.sql;

import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;

/** Encodes Arrow vectors of any type as record batches of bounded size. */
public final class ResultEncoder {
  /** Larger batches are split, to stay below the 4 MiB that many gRPC clients accept by default. */
  private static final int MAX_BATCH_BYTES = 3 << 20;

  private static final int MAX_ROW_BYTES = 64 << 20;

  private ResultEncoder() {}

  /** Passes the header and body of each batch to {@code sender}; they are valid during its call. */
  public static void encodeRows(VectorSchemaRoot rows, BiConsumer<ByteBuffer, ByteBuffer> sender) {
    try (ArrowRecordBatch message = new VectorUnloader(rows).getRecordBatch();
        var body = new NativeBuffer()) {
      long bodyBytes = message.computeBodyLength();
      int rowCount = rows.getRowCount();
      if (bodyBytes > MAX_BATCH_BYTES && rowCount > 1) {
        try (VectorSchemaRoot head = rows.slice(0, rowCount / 2);
            VectorSchemaRoot tail = rows.slice(rowCount / 2)) {
          encodeRows(head, sender);
          encodeRows(tail, sender);
        }
        return;
      }
      if (bodyBytes > MAX_ROW_BYTES) {
        throw FoldlakeException.limitExceeded(
            "a result row has size_bytes=%d; limit=%d", bodyBytes, MAX_ROW_BYTES);
      }
      MessageSerializer.writeBatchBuffers(new WriteChannel(body), message);
      sender.accept(
          MessageSerializer.serializeMetadata(message, IpcOption.DEFAULT), body.viewBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
