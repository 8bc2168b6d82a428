package io.foldlake.rpc;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** A loopback TCP proxy to a test's own transport that can stall or corrupt its connections. */
final class FaultInjectingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final AtomicLong forwardedBytes = new AtomicLong();

  /** Sockets with a lower index forward nothing more. */
  private volatile int stalledSocketCount;

  private volatile long corruptedOffset = -1;
  private volatile long delayPerReadMillis;

  FaultInjectingProxy(String targetAddress) throws IOException {
    int targetPort = Integer.parseInt(targetAddress.split(":")[1]);
    var _ =
        executor.submit(() -> {
          while (true) {
            Socket client = listener.accept();
            var server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
            int socketIndex = sockets.size();
            sockets.addAll(List.of(client, server));
            var _ = executor.submit(() -> forwardBytes(client, server, socketIndex));
            var _ = executor.submit(() -> forwardBytes(server, client, socketIndex));
          }
        });
  }

  private Void forwardBytes(Socket source, Socket target, int socketIndex) throws Exception {
    try (InputStream input = source.getInputStream();
        target) {
      byte[] bytes = new byte[64 << 10];
      for (int length; (length = input.read(bytes)) > 0; ) {
        Thread.sleep(socketIndex < stalledSocketCount ? Long.MAX_VALUE : delayPerReadMillis);
        long index = corruptedOffset - forwardedBytes.getAndAdd(length);
        if (index >= 0 && index < length) {
          bytes[(int) index] ^= 1;
        }
        target.getOutputStream().write(bytes, 0, length);
      }
    }
    return null;
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  void stallOpenConnections() {
    stalledSocketCount = sockets.size();
  }

  void corruptByteAfter(int byteCount) {
    corruptedOffset = forwardedBytes.get() + byteCount;
  }

  void setDelayPerRead(long millis) {
    delayPerReadMillis = millis;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    executor.shutdownNow();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
