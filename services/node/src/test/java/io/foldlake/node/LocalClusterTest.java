package io.foldlake.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.arrow.flight.Action;
import org.apache.arrow.flight.AsyncPutListener;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  @TempDir Path directory;
  private final BufferAllocator allocator = new RootAllocator();

  @AfterEach
  void closeAllocator() {
    allocator.close();
  }

  private FlightClient connectTo(LocalCluster cluster, int nodeIndex) {
    return FlightClient.builder(
            allocator, new Location(URI.create(cluster.getEndpoints().get(nodeIndex))))
        .build();
  }

  private static byte[] encodeJson(String singleQuotedJson) {
    return singleQuotedJson.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
  }

  /** Sends a DoPut, which commits {@code keys} if there are any. */
  private void putKeys(FlightClient client, String command, long... keys) {
    try (var root = VectorSchemaRoot.of(new BigIntVector("id", allocator))) {
      var stream =
          client.startPut(
              FlightDescriptor.command(encodeJson(command)), root, new AsyncPutListener());
      if (keys.length > 0) {
        for (int row = 0; row < keys.length; row++) {
          ((BigIntVector) root.getVector(0)).setSafe(row, keys[row]);
        }
        root.setRowCount(keys.length);
        byte[] marker = encodeJson("{'commit': true}");
        ArrowBuf metadata = allocator.buffer(marker.length);
        metadata.writeBytes(marker);
        stream.putNext(metadata);
      }
      stream.completed();
      stream.getResult();
    }
  }

  private static List<Long> scanKeys(FlightClient client) throws Exception {
    List<Long> keys = new ArrayList<>();
    try (FlightStream stream =
        client.getStream(new Ticket(encodeJson("{'op': 'scan', 'table': 'keys'}")))) {
      while (stream.next()) {
        for (int row = 0; row < stream.getRoot().getRowCount(); row++) {
          keys.add(((BigIntVector) stream.getRoot().getVector(0)).get(row));
        }
      }
    }
    return keys;
  }

  private static JsonNode describeAllNodes(FlightClient client) throws IOException {
    return new ObjectMapper()
        .readTree(
            client
                .doAction(new Action("describe_node", encodeJson("{'all': true}")))
                .next()
                .getBody())
        .get("nodes");
  }

  @Test
  void keepsCommitsAcrossARestartOfAllNodes() throws Exception {
    try (var cluster = LocalCluster.startCluster(directory, 3)) {
      try (FlightClient client = connectTo(cluster, 0)) {
        putKeys(client, "{'op': 'create_table', 'table': 'keys', 'primary_key': ['id']}");
        putKeys(client, "{'op': 'commit', 'table': 'keys'}", 3, 1, 2);
        cluster.stopNode(2);
        JsonNode nodes = describeAllNodes(client);
        assertThat(nodes.findValuesAsText("id")).containsExactly("n0", "n1");
        assertThat(nodes.at("/1/counters/transport_received_bytes").asLong()).isPositive();
        assertThat(nodes.at("/1/cpu_ms").asLong()).isPositive();
      }
      IntStream.range(0, 3).forEach(cluster::stopNode);
      IntStream.range(0, 3).forEach(cluster::startNode);
      cluster.waitUntilReady();
      try (FlightClient client = connectTo(cluster, 2)) {
        assertThat(scanKeys(client)).containsExactlyInAnyOrder(1L, 2L, 3L);
      }
    }
  }

  @Test
  void releasesItsDirectoryAndPortsWhenItCannotStart() throws IOException {
    try (var cluster = LocalCluster.startCluster(directory, 1)) {
      cluster.stopNode(0);
      int port = cluster.getConfig(0).basePort();
      try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        assertThatThrownBy(() -> cluster.startNode(0))
            .isInstanceOf(UncheckedIOException.class)
            .hasMessageContaining("" + port);
      }
      cluster.startNode(0);
      cluster.waitUntilReady();
    }
  }
}
