package io.foldlake.gateway.arrow;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.foldlake.changelog.arrow.ArrowTypes;
import io.foldlake.changelog.arrow.BatchCompressor;
import io.foldlake.changelog.arrow.BufferEncoding;
import io.foldlake.changelog.arrow.ColumnEncoder;
import io.foldlake.changelog.arrow.EncodedBatch;
import io.foldlake.changelog.arrow.EncodedColumn;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.Columns;
import io.foldlake.format.RowBatch;
import io.foldlake.gateway.call.FlightCall;
import io.foldlake.gateway.memory.DirectMemory;
import io.grpc.Drainable;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.CompositeByteBuf;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flight.grpc.AddWritableBuffer;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the schema and the record batches of one stream. Metadata always travels on a batch, if
 * need be an empty one, because Arrow C++ ends {@code read_all} at a message without a batch.
 */
public final class BatchSender {
  /** Larger batches are split, to stay below the 4 MiB that many gRPC clients accept by default. */
  private static final int MAX_BATCH_BYTES = 3 << 20;

  /** Up to this size, copying a body costs less than referencing it. */
  private static final int MAX_COPIED_BYTES = 8 << 10;

  private static final int MAX_FIELD_PREFIX_BYTES = 8;

  private final FlightCall call;
  private final DirectMemory pool;
  private final List<ColumnDefinition> columns;
  private BufferEncoding encoding = BufferEncoding.PLAIN;

  /** Sends the schema. */
  public BatchSender(
      FlightCall call,
      DirectMemory pool,
      List<ColumnDefinition> columns,
      Map<String, String> schemaMetadata) {
    this.call = call;
    this.pool = pool;
    this.columns = columns;
    ByteBuffer header =
        MessageSerializer.serializeMetadata(
            ArrowTypes.toArrowSchema(columns, false, schemaMetadata), IpcOption.DEFAULT);
    call.sendProtobuf(
        Flight.FlightData.newBuilder().setDataHeader(ByteString.copyFrom(header)).build());
  }

  /** Returns metadata with one integer field. */
  public static byte[] encodeMetadata(String name, long value) {
    return ("{\"" + name + "\":" + value + "}").getBytes(StandardCharsets.UTF_8);
  }

  public static RowBatch createEmptyBatch(List<ColumnDefinition> columns) {
    return new RowBatch(
        0, columns.stream().map(column -> Columns.createNulls(column.type(), 0)).toList());
  }

  /** Sets the encoding that {@link #sendRows} gives batches, except small ones. */
  public void setEncoding(BufferEncoding encoding) {
    this.encoding = encoding;
  }

  public void sendMetadata(byte[] metadata) {
    sendRows(createEmptyBatch(columns), metadata);
  }

  /** Encodes and sends {@code rows} in one or more batches, with {@code metadata} on the last. */
  public void sendRows(RowBatch rows, byte @Nullable [] metadata) {
    int sizeBytes = ColumnEncoder.getEncodedBytes(columns, rows);
    if (sizeBytes > MAX_BATCH_BYTES && rows.rowCount() > 1) {
      int partCount = Math.min(rows.rowCount(), sizeBytes / (MAX_BATCH_BYTES * 3 / 4) + 1);
      for (long part = 0; part < partCount; part++) {
        RowBatch slice =
            rows.sliceRows(
                (int) (rows.rowCount() * part / partCount),
                (int) (rows.rowCount() * (part + 1) / partCount));
        sendRows(slice, part == partCount - 1 ? metadata : null);
      }
    } else {
      sendUnsplitRows(rows, metadata);
    }
  }

  /** Encodes and sends {@code rows} in one batch. */
  public void sendUnsplitRows(RowBatch rows, byte @Nullable [] metadata) {
    int sizeBytes = ColumnEncoder.getEncodedBytes(columns, rows);
    if (sizeBytes <= MAX_COPIED_BYTES) {
      sendCopiedBatch(
          ColumnEncoder.encodeBatch(columns, rows, ByteBuffer.allocate(sizeBytes)), metadata);
      return;
    }
    if (encoding != BufferEncoding.PLAIN) {
      sendCopiedBatch(BatchCompressor.compressBatch(columns, rows, encoding), metadata);
      return;
    }
    ByteBuf memory = pool.allocateBuffer(sizeBytes).writerIndex(sizeBytes);
    try {
      sendBatch(ColumnEncoder.encodeBatch(columns, rows, memory.nioBuffer()), memory, metadata);
    } finally {
      memory.release();
    }
  }

  /**
   * Sends a batch whose columns are views of {@code memory}, which is retained until they are
   * written.
   */
  public void sendBatch(EncodedBatch batch, ByteBuf memory, byte @Nullable [] metadata) {
    if (batch.getBodyBytes() <= MAX_COPIED_BYTES) {
      sendCopiedBatch(batch, metadata);
      return;
    }
    CompositeByteBuf message = pool.getAllocator().compositeDirectBuffer(Integer.MAX_VALUE);
    try {
      ByteBuffer prefix = encodePrefix(batch, metadata, 0).flip();
      message.addComponent(true, pool.allocateBuffer(prefix.remaining()).writeBytes(prefix));
      addBodySlices(message, batch, memory);
      call.sendMessage(new ZeroCopyMessage(message), message.readableBytes());
    } finally {
      message.release();
    }
  }

  /** A message of known length shares one buffer and one frame with gRPC's own prefix. */
  @SuppressWarnings("ByteBufferBackingArray") // encodePrefix allocates the buffer.
  private void sendCopiedBatch(EncodedBatch batch, byte @Nullable [] metadata) {
    ByteBuffer message = encodePrefix(batch, metadata, batch.getBodyBytes());
    for (EncodedColumn column : batch.columns()) {
      message.put(column.bytes().duplicate());
    }
    int sizeBytes = message.position();
    pool.runAllocation(
        sizeBytes,
        () -> call.sendMessage(new CopiedMessage(message.array(), sizeBytes), sizeBytes));
  }

  /** Returns a message up to its body, in a heap buffer with {@code extraBytes} remaining. */
  private static ByteBuffer encodePrefix(
      EncodedBatch batch, byte @Nullable [] metadata, int extraBytes) {
    ByteBuffer header = batch.encodeHeader();
    ByteBuffer message =
        ByteBuffer.allocate(
            3 * MAX_FIELD_PREFIX_BYTES
                + header.remaining()
                + (metadata == null ? 0 : metadata.length)
                + extraBytes);
    writeFieldPrefix(message, Flight.FlightData.DATA_HEADER_FIELD_NUMBER, header.remaining());
    message.put(header);
    if (metadata != null) {
      writeFieldPrefix(message, Flight.FlightData.APP_METADATA_FIELD_NUMBER, metadata.length);
      message.put(metadata);
    }
    writeFieldPrefix(message, Flight.FlightData.DATA_BODY_FIELD_NUMBER, batch.getBodyBytes());
    return message;
  }

  /** Adds one slice for each run of columns that are adjacent in {@code memory}. */
  private static void addBodySlices(CompositeByteBuf message, EncodedBatch batch, ByteBuf memory) {
    List<EncodedColumn> columns = batch.columns();
    long memoryAddress = getAddress(memory.nioBuffer());
    for (int index = 0; index < columns.size(); ) {
      long startAddress = getAddress(columns.get(index).bytes());
      int length = 0;
      do {
        length += columns.get(index++).bytes().remaining();
      } while (index < columns.size()
          && getAddress(columns.get(index).bytes()) == startAddress + length);
      message.addComponent(
          true, memory.retainedSlice(Math.toIntExact(startAddress - memoryAddress), length));
    }
  }

  private static long getAddress(ByteBuffer buffer) {
    return MemorySegment.ofBuffer(buffer).address();
  }

  private static void writeFieldPrefix(ByteBuffer output, int fieldNumber, int length) {
    byte[] prefix = new byte[MAX_FIELD_PREFIX_BYTES];
    CodedOutputStream encoder = CodedOutputStream.newInstance(prefix);
    try {
      encoder.writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      encoder.writeUInt32NoTag(length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    output.put(prefix, 0, encoder.getTotalBytesWritten());
  }

  /** Lets gRPC's framer copy an array in one step. */
  private static final class CopiedMessage extends ByteArrayInputStream implements Drainable {
    CopiedMessage(byte[] bytes, int length) {
      super(bytes, 0, length);
    }

    @Override
    public int drainTo(OutputStream target) throws IOException {
      int length = available();
      target.write(buf, pos, length);
      pos = count;
      return length;
    }
  }

  /** Hands a buffer to gRPC's framer by reference, in the way of Arrow's zero-copy writes. */
  private static final class ZeroCopyMessage extends ByteBufInputStream implements Drainable {
    private final ByteBuf message;

    ZeroCopyMessage(ByteBuf message) {
      super(message);
      this.message = message;
    }

    @Override
    public int drainTo(OutputStream target) throws IOException {
      int sizeBytes = message.readableBytes();
      AddWritableBuffer.add(message, target, true);
      return sizeBytes;
    }
  }
}
