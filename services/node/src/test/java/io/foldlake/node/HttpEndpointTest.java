package io.foldlake.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.foldlake.runtime.SystemScheduler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.ClosedByInterruptException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HttpEndpointTest {
  @Test
  void interruptsWritesOfHeadersThatAreNeverRead() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 64);
    List<Socket> clients = new ArrayList<>();
    var writeFailure = new CompletableFuture<IOException>();
    // The responses of one client together exceed the socket buffers.
    String padding = "x".repeat(256 << 10);
    byte[] requests = "HEAD / HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(200).getBytes(UTF_8);
    try (var scheduler = new SystemScheduler()) {
      var executor = new HttpRequestExecutor(scheduler);
      server.setExecutor(executor);
      server
          .createContext(
              "/",
              exchange -> {
                exchange.getResponseHeaders().set("Padding", padding);
                try {
                  exchange.sendResponseHeaders(200, -1);
                } catch (IOException e) {
                  writeFailure.complete(e);
                  throw e;
                }
              })
          .getFilters()
          .add(new HttpAccessFilter("localhost", executor, null));
      server.start();
      try {
        for (int index = 0; index < 40; index++) {
          var client = new Socket();
          clients.add(client);
          client.setReceiveBufferSize(4096);
          client.connect(server.getAddress());
          client.getOutputStream().write(requests);
        }
        assertThat(writeFailure)
            .succeedsWithin(Duration.ofSeconds(60))
            .isInstanceOf(ClosedByInterruptException.class);
      } finally {
        for (Socket client : clients) {
          client.close();
        }
        server.stop(0);
      }
    }
  }
}
