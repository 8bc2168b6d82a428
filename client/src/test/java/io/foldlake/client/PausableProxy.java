package io.foldlake.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * A loopback TCP proxy that can stop forwarding without closing connections, like a paused process.
 */
final class PausableProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private volatile boolean isPaused;
  private volatile List<Socket> delayedSockets = List.of();
  private volatile long delayEndNanos;
  private volatile List<Socket> throttledSockets = List.of();

  PausableProxy(int targetPort) throws IOException {
    var unused =
        executor.submit(() -> {
          while (true) {
            Socket client = listener.accept();
            Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
            sockets.addAll(List.of(client, server));
            var unusedRequests = executor.submit(() -> forwardBytes(client, server));
            var unusedReplies = executor.submit(() -> forwardBytes(server, client));
          }
        });
  }

  String getEndpoint() {
    return "grpc://127.0.0.1:" + listener.getLocalPort();
  }

  int getAcceptedCount() {
    return sockets.size() / 2;
  }

  void pauseForwarding() {
    isPaused = true;
  }

  /** Holds back the bytes of the current connections, as their full buffers do on a slow link. */
  void delayConnections(Duration delay) {
    delayEndNanos = System.nanoTime() + delay.toNanos();
    delayedSockets = List.copyOf(sockets);
  }

  /** Forwards about 80 KB a second on the current connections, and nothing on later ones. */
  void throttleConnections() {
    throttledSockets = List.copyOf(sockets);
  }

  void closeConnections() {
    for (Socket socket : sockets) {
      try {
        socket.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private boolean forwardBytes(Socket source, Socket target)
      throws IOException, InterruptedException {
    target.setTcpNoDelay(true);
    byte[] buffer = new byte[65536];
    for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
      if (isPaused) {
        return false;
      }
      if (delayedSockets.contains(source)) {
        TimeUnit.NANOSECONDS.sleep(delayEndNanos - System.nanoTime());
      }
      if (throttledSockets.isEmpty()) {
        target.getOutputStream().write(buffer, 0, length);
      } else if (throttledSockets.contains(source)) {
        for (int offset = 0; offset < length; offset += 1024) {
          target.getOutputStream().write(buffer, offset, Math.min(1024, length - offset));
          Thread.sleep(12);
        }
      }
    }
    target.close();
    return true;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    closeConnections();
    executor.shutdownNow();
  }
}
