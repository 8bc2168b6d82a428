package io.foldlake.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** An HTTP/2 connection that sends the frames of a gRPC call which no library would send. */
final class RawFlightConnection implements AutoCloseable {
  private static final int DATA = 0;
  private static final int HEADERS = 1;
  private static final int SETTINGS = 4;
  private static final int WINDOW_UPDATE = 8;
  private static final int END_STREAM = 1;
  private static final int END_HEADERS = 4;
  private static final int MAX_FRAME_BYTES = 16 << 10;

  private final SSLSocket socket;
  private final String token;
  private int streamId = -1;
  private long sendWindowBytes = 65_535;

  RawFlightConnection(SecuredCluster cluster, String token) throws IOException {
    this.token = token;
    socket = cluster.openTlsSocket(cluster.getFlightPort(0));
    socket.setTcpNoDelay(true);
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"h2"});
    socket.setSSLParameters(parameters);
    socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(ISO_8859_1));
    sendFrame(SETTINGS, 0, 0, new byte[0]);
    // The server's settings raise the flow control window to 2 MiB.
    readFrame(SETTINGS);
    sendFrame(SETTINGS, 1, 0, new byte[0]);
  }

  void startCall(String method) throws IOException {
    var block = new ByteArrayOutputStream();
    for (List<String> header :
        List.of(
            List.of(":method", "POST"),
            List.of(":scheme", "https"),
            List.of(":authority", "localhost"),
            List.of(":path", "/arrow.flight.protocol.FlightService/" + method),
            List.of("content-type", "application/grpc"),
            List.of("te", "trailers"),
            List.of("authorization", "Bearer " + token))) {
      // An HPACK literal, whose name and value are shorter than 127 bytes.
      block.write(0);
      for (String text : header) {
        block.write(text.length());
        block.writeBytes(text.getBytes(ISO_8859_1));
      }
    }
    streamId += 2;
    sendFrame(HEADERS, END_HEADERS, streamId, block.toByteArray());
  }

  /** Sends {@code content}, up to 1 MiB, as the start of a message of {@code declaredBytes}. */
  void sendMessage(byte[] content, int declaredBytes) throws IOException {
    ByteBuffer bytes =
        ByteBuffer.allocate(5 + content.length)
            .put((byte) 0)
            .putInt(declaredBytes)
            .put(content)
            .flip();
    while (bytes.hasRemaining()) {
      byte[] payload = new byte[Math.min(bytes.remaining(), MAX_FRAME_BYTES)];
      bytes.get(payload);
      sendFrame(DATA, 0, streamId, payload);
      sendWindowBytes -= payload.length;
    }
  }

  /** Reads frames until the flow control window of the connection has {@code sizeBytes}. */
  void waitForSendWindow(int sizeBytes) throws IOException {
    while (sendWindowBytes < sizeBytes) {
      readFrame(WINDOW_UPDATE);
    }
  }

  void finishSending() throws IOException {
    sendFrame(DATA, END_STREAM, streamId, new byte[0]);
  }

  /**
   * Returns the first trailers, in which short values are readable: Netty applies Huffman coding
   * only to long ones.
   */
  String readTrailers() throws IOException {
    return new String(readFrame(HEADERS), ISO_8859_1);
  }

  /** Returns the payload of the next frame of a type; for HEADERS, one that ends a stream. */
  private byte[] readFrame(int type) throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    while (true) {
      int lengthAndType = input.readInt();
      int flags = input.readUnsignedByte();
      int stream = input.readInt();
      byte[] payload = input.readNBytes(lengthAndType >>> 8);
      if ((lengthAndType & 0xff) == WINDOW_UPDATE && stream == 0) {
        sendWindowBytes += ByteBuffer.wrap(payload).getInt();
      }
      if ((lengthAndType & 0xff) == type && (type != HEADERS || (flags & END_STREAM) != 0)) {
        return payload;
      }
    }
  }

  private void sendFrame(int type, int flags, int stream, byte[] payload) throws IOException {
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(9 + payload.length)
                .putInt(payload.length << 8 | type)
                .put((byte) flags)
                .putInt(stream)
                .put(payload)
                .array());
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
