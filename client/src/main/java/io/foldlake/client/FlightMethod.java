package io.foldlake.client;

import com.google.common.io.ByteStreams;
import io.grpc.CallOptions;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/**
 * The Flight calls, on serialized messages. The client uses gRPC directly because {@code
 * FlightClient} spins while a stream is not writable, cannot read with a timeout and cannot resend
 * a serialized batch.
 */
enum FlightMethod {
  DO_ACTION("DoAction", MethodDescriptor.MethodType.SERVER_STREAMING),
  GET_SCHEMA("GetSchema", MethodDescriptor.MethodType.UNARY),
  DO_GET("DoGet", MethodDescriptor.MethodType.SERVER_STREAMING),
  DO_PUT("DoPut", MethodDescriptor.MethodType.BIDI_STREAMING),
  DO_EXCHANGE("DoExchange", MethodDescriptor.MethodType.BIDI_STREAMING);

  @SuppressWarnings("ImmutableEnumChecker") // MethodDescriptor is immutable.
  private final MethodDescriptor<byte[], byte[]> descriptor;

  FlightMethod(String name, MethodDescriptor.MethodType type) {
    descriptor =
        MethodDescriptor.newBuilder(new BytesMarshaller(), new BytesMarshaller())
            .setType(type)
            .setFullMethodName("arrow.flight.protocol.FlightService/" + name)
            .build();
  }

  MethodDescriptor<byte[], byte[]> getDescriptor() {
    return descriptor;
  }

  /** The listener of a DoGet only queues messages, so it runs on the event loop. */
  CallOptions getCallOptions() {
    return this == DO_GET ? CallOptions.DEFAULT.withExecutor(Runnable::run) : CallOptions.DEFAULT;
  }

  private static final class BytesMarshaller implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] message) {
      return new DrainableStream(message);
    }

    @Override
    public byte[] parse(InputStream stream) {
      try {
        if (!(stream instanceof KnownLength)) {
          return stream.readAllBytes();
        }
        byte[] message = new byte[stream.available()];
        ByteStreams.readFully(stream, message);
        return message;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Lets gRPC copy a message to the socket buffer in one step. */
  private static final class DrainableStream extends ByteArrayInputStream
      implements Drainable, KnownLength {
    DrainableStream(byte[] message) {
      super(message);
    }

    @Override
    public int drainTo(OutputStream target) throws IOException {
      int length = count - pos;
      target.write(buf, pos, length);
      pos = count;
      return length;
    }
  }
}
