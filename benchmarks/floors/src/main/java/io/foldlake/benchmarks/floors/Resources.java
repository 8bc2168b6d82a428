package io.foldlake.benchmarks.floors;

import com.google.common.io.MoreFiles;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** What a case has opened. Closes it in reverse order. */
final class Resources {
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  <T extends AutoCloseable> T addResource(T resource) {
    resources.addFirst(resource);
    return resource;
  }

  EventLoopGroup startEventLoop(String threadName, IoHandlerFactory handlers) {
    var loop = new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory(threadName), handlers);
    resources.addFirst(() -> loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).get());
    return loop;
  }

  Path createDirectory(Path parent) throws IOException {
    Path directory = Files.createTempDirectory(parent, "floors-");
    resources.addFirst(() -> MoreFiles.deleteRecursively(directory));
    return directory;
  }

  /** Returns both ends of a blocking loopback connection. */
  List<SocketChannel> connectSockets() throws IOException {
    try (var listener = ServerSocketChannel.open().bind(createListenAddress())) {
      List<SocketChannel> ends =
          List.of(SocketChannel.open(listener.getLocalAddress()), listener.accept());
      for (SocketChannel end : ends) {
        addResource(end).setOption(StandardSocketOptions.TCP_NODELAY, true);
      }
      return ends;
    }
  }

  static InetSocketAddress createListenAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }
}
