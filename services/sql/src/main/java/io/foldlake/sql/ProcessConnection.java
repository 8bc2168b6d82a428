package io.foldlake.sql;

import io.foldlake.runtime.RecordCodec;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A blocking Unix-domain connection between a node and its SQL process. A frame is three integers
 * (the message's type and size, and the body's size), the message in CBOR, and the body, unless
 * that fits the connection's {@link SharedRegion}. Methods throw {@link UncheckedIOException} when
 * the other process has ended. Not thread-safe.
 */
final class ProcessConnection implements AutoCloseable {
  private static final int PREFIX_BYTES = 3 * Integer.BYTES;
  private static final ByteBuffer NO_BODY = ByteBuffer.allocate(0);
  private static final List<Class<?>> MESSAGE_TYPES =
      Stream.of(ProcessMessage.class, ProcessMessage.TableRequest.class)
          .flatMap(type -> Stream.of(type.getPermittedSubclasses()))
          .toList();

  private final SocketChannel channel;

  private @Nullable SharedRegion region;

  ProcessConnection(SocketChannel channel) {
    this.channel = channel;
  }

  static ProcessConnection openConnection(Path socket) {
    try {
      return new ProcessConnection(SocketChannel.open(UnixDomainSocketAddress.of(socket)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Only for a connection on which each body is received before the next is sent. */
  void mapRegion(Path file) {
    region = new SharedRegion(file);
  }

  void sendMessage(ProcessMessage message) {
    sendMessage(message, NO_BODY);
  }

  void sendMessage(ProcessMessage message, ByteBuffer body) {
    byte[] fields = RecordCodec.encodeRecord(message);
    ByteBuffer header =
        ByteBuffer.allocate(PREFIX_BYTES + fields.length)
            .putInt(MESSAGE_TYPES.indexOf(message.getClass()))
            .putInt(fields.length)
            .putInt(body.remaining())
            .put(fields)
            .flip();
    if (region != null && body.remaining() <= SharedRegion.SIZE_BYTES) {
      region.viewBytes(body.remaining()).put(body);
    }
    try {
      while (header.hasRemaining() || body.hasRemaining()) {
        channel.write(new ByteBuffer[] {header, body});
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the next message, and replaces the content of {@code body} with its body. */
  ProcessMessage receiveMessage(NativeBuffer body) {
    ByteBuffer prefix = readFully(ByteBuffer.allocate(PREFIX_BYTES));
    Class<?> type = MESSAGE_TYPES.get(prefix.getInt());
    byte[] fields = readFully(ByteBuffer.allocate(prefix.getInt())).array();
    body.clearBytes();
    int bodyBytes = prefix.getInt();
    body.appendBytes(bodyBytes);
    if (region != null && bodyBytes <= SharedRegion.SIZE_BYTES) {
      body.viewBytes().put(region.viewBytes(bodyBytes));
    } else {
      readFully(body.viewBytes());
    }
    return (ProcessMessage) RecordCodec.decodeRecord(fields, type);
  }

  private ByteBuffer readFully(ByteBuffer target) {
    try {
      while (target.hasRemaining()) {
        if (channel.read(target) < 0) {
          throw new EOFException("the other process has closed the connection");
        }
      }
      return target.flip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try (var _ = region) {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
