package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.node.LocalCluster;
import io.foldlake.node.Node;
import io.foldlake.node.NodeConfig;
import java.io.IOException;
import java.math.BigInteger;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock Flight readers on a gateway that has no copy of any changelog file. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SingleStreamTest {
  /** More than a live reader can be behind. */
  private static final int SNAPSHOT_COUNT = 40;

  private static final int NUMBER_COLUMN_COUNT = 12;

  /** The gateway uses the unused ports in the storage node's range. */
  private static final int GATEWAY_PORT_OFFSET = 4;

  private static final int MAX_REQUEST_BYTES = 400;

  private LocalCluster cluster;
  private Node gatewayNode;
  private StockFlightClient holder;
  private StockFlightClient gateway;

  @BeforeAll
  void commitHistory(@TempDir Path directory) throws Exception {
    cluster = LocalCluster.startCluster(directory, 1);
    URI endpoint = URI.create(cluster.getEndpoints().getFirst());
    NodeConfig config =
        NodeConfig.parseArguments(
            List.of(
                "--id=gateway",
                "--roles=gateway",
                "--data-dir=" + directory.resolve("gateway"),
                "--port=" + (endpoint.getPort() + GATEWAY_PORT_OFFSET),
                "--coordinators=" + endpoint.getAuthority(),
                "--memory=1g"));
    gatewayNode = new Node(config);
    assertThat(gatewayNode.awaitRegistration(Duration.ofSeconds(60))).isTrue();
    holder = new StockFlightClient(endpoint.toString());
    gateway = new StockFlightClient(config.getEndpoint());
    Schema schema =
        new Schema(
            IntStream.range(0, NUMBER_COLUMN_COUNT)
                .mapToObj(index -> Field.nullable("c" + index, new ArrowType.Int(64, true)))
                .toList());
    holder.putRows(
        "{'op':'create_table','table':'t','primary_key':['c0'],'bucket_count':8}",
        schema,
        List.of(),
        null);
    Random random = new Random(1);
    for (int snapshot = 1; snapshot <= SNAPSHOT_COUNT; snapshot++) {
      // The first file has several segments.
      List<List<Object>> rows =
          Stream.generate(() -> generateRow(random)).limit(snapshot == 1 ? 50_000 : 500).toList();
      holder.putRows("{'op':'commit','table':'t'}", schema, List.of(rows), "{'commit':true}");
    }
    // Loads the manifests, which are not changelog input.
    gateway.readStream(createTicket("'columns':['c11'],'buckets':[7]"));
  }

  @AfterAll
  void stopCluster() {
    gateway.close();
    holder.close();
    gatewayNode.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'uncompressed':false",
        "'columns':['c3','c0']",
        "'buckets':[1,6]",
        "'columns':['c0','c1','c2'],'buckets':[0,2,4,6]"
      })
  void fetchesNoMoreThanItSendsAndOnceForEqualSelections(String selection) throws Exception {
    String ticket = createTicket(selection);
    JsonNode before = readCounters();
    StockFlightClient.Reply reply = gateway.readStream(ticket);
    JsonNode after = readCounters();

    assertThat(reply.rows()).isNotEmpty();
    assertThat(reply).isEqualTo(holder.readStream(ticket));
    long sentBytes = subtractCounter(after, before, "gateway_sent_bytes");
    long callCount = subtractCounter(after, before, "call_storage_read_count");
    // The counter of a call includes its request.
    assertThat(subtractCounter(after, before, "call_storage_read_bytes"))
        .isLessThanOrEqualTo(sentBytes + callCount * MAX_REQUEST_BYTES);
    assertThat(subtractCounter(after, before, "gateway_fetched_changelog_bytes"))
        .isBetween(sentBytes / 2, sentBytes);
    assertThat(callCount).isBetween((long) SNAPSHOT_COUNT, 2L * SNAPSHOT_COUNT);

    assertThat(gateway.readStream(ticket)).isEqualTo(reply);
    assertThat(subtractCounter(readCounters(), after, "call_storage_read_count")).isZero();
  }

  @Test
  void filtersByColumnsThatItDoesNotSend() throws Exception {
    String ticket = createTicket("'columns':['c0'],'buckets':[3],'filter':[['c5','<',0]]");
    StockFlightClient.Reply reply = gateway.readStream(ticket);
    assertThat(reply.rows()).isNotEmpty();
    assertThat(reply).isEqualTo(holder.readStream(ticket));
  }

  private static List<Object> generateRow(Random random) {
    return IntStream.range(0, NUMBER_COLUMN_COUNT)
        .<Object>mapToObj(
            index -> BigInteger.valueOf(index == 0 ? random.nextLong(100_000) : random.nextLong()))
        .toList();
  }

  private static String createTicket(String selection) {
    return "{'op':'changes','table':'t','after_snapshot_id':0,'end_snapshot_id':%d,%s}"
        .formatted(SNAPSHOT_COUNT, selection);
  }

  private JsonNode readCounters() throws IOException {
    return gateway.runAction("describe_node", "{}").get("counters");
  }

  private static long subtractCounter(JsonNode after, JsonNode before, String name) {
    return after.get(name).asLong() - before.get(name).asLong();
  }
}
