package io.foldlake.integration;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.ClientCredentials;
import io.foldlake.client.ClientOptions;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import io.foldlake.security.ClusterCredentials;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** Node processes with TLS and tokens, and an administrator's client. */
final class SecuredCluster implements AutoCloseable {
  static final String HOST = "127.0.0.1";
  static final Schema SCHEMA =
      new Schema(
          List.of(
              Field.notNullable("id", new ArrowType.Int(64, true)),
              Field.nullable("value", ArrowType.Utf8.INSTANCE)));

  private static final Duration READ_TIMEOUT = Duration.ofMinutes(2);

  /** Longer than a test's timeout, so that a test cannot pass because its sockets were closed. */
  private static final Duration SOCKET_LIFETIME = Duration.ofSeconds(330);

  final ProcessCluster processes;
  final ClusterCredentials credentials;
  final String adminToken;
  final FoldlakeClient admin;
  final SSLContext clientTls;
  private final HttpClient http;

  SecuredCluster(Path directory, int nodeCount, String memory) throws IOException {
    this(directory, nodeCount, memory, Map.of());
  }

  SecuredCluster(Path directory, int nodeCount, String memory, Map<String, String> environment)
      throws IOException {
    processes = new ProcessCluster(directory);
    processes.environment.putAll(environment);
    try {
      processes.startSecuredNodes(nodeCount, memory);
      credentials = new ClusterCredentials(Path.of(processes.getDataDirectory(), "credentials"));
      adminToken = Files.readString(credentials.getAdminTokenFile()).strip();
      clientTls = buildJdkContext(createTlsBuilder());
      http = HttpClient.newBuilder().sslContext(clientTls).build();
      admin = FoldlakeClient.connectTo(createOptions(0, adminToken));
    } catch (IOException | RuntimeException | AssertionError e) {
      processes.close();
      throw e;
    }
  }

  SslContextBuilder createTlsBuilder() {
    return SslContextBuilder.forClient().trustManager(credentials.getCaFile().toFile());
  }

  static SSLContext buildJdkContext(SslContextBuilder builder) throws SSLException {
    return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context();
  }

  int getFlightPort(int nodeIndex) {
    return processes.getBasePort() + 10 * nodeIndex;
  }

  String getEndpoint(int nodeIndex) {
    return "grpc+tls://" + HOST + ":" + getFlightPort(nodeIndex);
  }

  /**
   * Returns a TLS socket to {@code port} that is closed after {@link #SOCKET_LIFETIME}, since a
   * blocked write has no timeout and ignores interrupts.
   */
  SSLSocket openTlsSocket(int port) throws IOException {
    var transport = new Socket(InetAddress.ofLiteral(HOST), port);
    transport.setSoTimeout(Math.toIntExact(READ_TIMEOUT.toMillis()));
    CompletableFuture.delayedExecutor(SOCKET_LIFETIME.toSeconds(), TimeUnit.SECONDS)
        .execute(() -> {
          try {
            transport.close();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    return (SSLSocket) clientTls.getSocketFactory().createSocket(transport, HOST, port, true);
  }

  /** Returns the options of a client of one gateway; {@code token} can be null. */
  ClientOptions createOptions(int nodeIndex, String token) {
    return ClientOptions.forEndpoints(List.of(getEndpoint(nodeIndex)))
        .withDiscovery(false)
        .withCredentials(new ClientCredentials(token, credentials.getCaFile()));
  }

  StockFlightClient openStockClient(int nodeIndex, String token) {
    return new StockFlightClient(allocator ->
        createOptions(nodeIndex, token)
            .credentials()
            .openFlightClient(getEndpoint(nodeIndex), allocator));
  }

  /** Sends a GET request with {@code headers}, which are alternating names and values. */
  HttpResponse<String> fetchPath(String path, String... headers)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create("https://" + HOST + ":" + (getFlightPort(0) + 3) + path));
    return http.send(
        (headers.length == 0 ? request : request.headers(headers)).build(),
        HttpResponse.BodyHandlers.ofString());
  }

  String createToken(String pattern, String right) {
    return admin.createToken("test", Map.of(pattern, right)).token();
  }

  Table createTable(String name, List<List<?>> rows) {
    Table table = admin.createTable(name, SCHEMA, List.of("id"), 2, Map.of());
    commitRows(table, rows);
    return table;
  }

  void commitRows(Table table, List<List<?>> rows) {
    try (TableWriter writer = table.openWriter();
        VectorSchemaRoot batch = ArrowValues.createBatch(SCHEMA, rows, admin.getAllocator())) {
      writer.commitRows(batch);
    }
  }

  String readLog(int nodeIndex) throws IOException {
    return Files.readString(
        Path.of(processes.getDataDirectory(), "logs", "n" + nodeIndex + ".log"));
  }

  @Override
  public void close() throws IOException {
    try (processes;
        admin) {
      http.shutdownNow();
    }
  }
}
