package io.foldlake.benchmarks.floors;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.concurrent.Executors;

/** A thread that answers each fixed-size request on a blocking socket with 8 bytes. */
final class SocketPeer {
  interface Handler {
    void handleRequest(ByteBuffer request) throws IOException;
  }

  private final SocketChannel client;
  private final ByteBuffer receivedAnswer = allocateAligned(Long.BYTES);

  SocketPeer(Resources resources, int requestBytes, Handler handler) throws IOException {
    var executor =
        resources.addResource(
            Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(Meter.SERVER_THREAD_NAME).factory()));
    List<SocketChannel> ends = resources.connectSockets();
    client = ends.getFirst();
    executor.execute(() -> {
      ByteBuffer request = allocateAligned(requestBytes);
      ByteBuffer answer = allocateAligned(Long.BYTES);
      try (SocketChannel server = ends.getLast()) {
        while (true) {
          handler.handleRequest(readFully(server, request));
          server.write(answer.clear());
        }
      } catch (EOFException | ClosedChannelException _) {
        // The case has ended.
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    });
  }

  /** Returns a native buffer that is aligned for direct I/O. */
  static ByteBuffer allocateAligned(int sizeBytes) {
    return Arena.ofAuto().allocate(sizeBytes, 4096).asByteBuffer();
  }

  void sendRequest(ByteBuffer request) throws IOException {
    for (request.rewind(); request.hasRemaining(); ) {
      client.write(request);
    }
  }

  void awaitAnswer() throws IOException {
    readFully(client, receivedAnswer);
  }

  private static ByteBuffer readFully(SocketChannel channel, ByteBuffer buffer) throws IOException {
    for (buffer.clear(); buffer.hasRemaining(); ) {
      if (channel.read(buffer) < 0) {
        throw new EOFException("The other end closed the connection");
      }
    }
    return buffer.flip();
  }
}
