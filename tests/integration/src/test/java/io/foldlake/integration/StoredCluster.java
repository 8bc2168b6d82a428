package io.foldlake.integration;

import com.google.common.io.Closer;
import io.foldlake.client.ArrowValues;
import io.foldlake.client.ChangelogBatch;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.ClientOptions;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableScanner;
import io.foldlake.node.Node;
import io.foldlake.node.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * The one-node cluster of a stored fixture. The fixtures hold its port and the output of {@link
 * #describeContent}, so neither can change.
 */
final class StoredCluster implements AutoCloseable {
  static final Path FIXTURE_DIRECTORY = Path.of("src/test/resources/stored-clusters");
  static final String CONTENT_FILE = "content.txt";
  static final String VERSIONED_BACKUP = "backup-versioned";
  static final String WRITER_ID = "loader";
  static final String LAST_TAG = "last";
  private static final int PORT = 23_000;

  final FoldlakeClient client;
  private final Closer resources = Closer.create();

  StoredCluster(Path directory) throws InterruptedException, IOException {
    // Another checkout can hold the port for all its tests. The caller's timeout bounds the wait.
    while (!reservePorts()) {
      Thread.sleep(50);
    }
    try {
      Node node =
          new Node(
              NodeConfig.parseArguments(
                  List.of(
                      "--id=n0",
                      "--data-dir=" + directory.resolve("n0"),
                      "--port=" + PORT,
                      "--replicas=1",
                      "--memory=1g")));
      resources.register(node::close);
      ProcessCluster.waitUntil(() -> node.getView().placement().containsNode("n0"));
      client =
          FoldlakeClient.connectTo(
              ClientOptions.forEndpoints(List.of(getEndpoint()))
                  .withRetryTimeout(Duration.ofSeconds(90)));
      resources.register(client::close);
    } catch (RuntimeException | InterruptedException | AssertionError e) {
      resources.close();
      throw e;
    }
  }

  private boolean reservePorts() {
    try {
      resources.register(ProcessCluster.reservePortBlock(PORT, 10));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  String getEndpoint() {
    return "grpc://127.0.0.1:" + PORT;
  }

  /** Returns what clients can read of every table, up to its tag {@link #LAST_TAG}. */
  List<String> describeContent() {
    List<String> lines = new ArrayList<>();
    for (var summary : client.listTables()) {
      Table table = client.openTable(summary.table());
      lines.add("table %s key=%s".formatted(table.getName(), table.getPrimaryKey()));
      lines.add("sequence " + table.describeWriter(WRITER_ID).sequence());
      lines.add("source position " + table.describeWriter(WRITER_ID).sourcePosition());
      table
          .listConsumers()
          .forEach(
              each -> lines.add("consumer %s at %d".formatted(each.consumer(), each.snapshotId())));
      for (var tag : table.listTags()) {
        lines.add("tag %s at %d".formatted(tag.tag(), tag.snapshotId()));
        lines.addAll(scanRows(table.withSchemaOf(tag.snapshotId()), tag.snapshotId()));
      }
      List<String> changes = new ArrayList<>();
      try (ChangelogReader reader =
          table.openChangelogReader(
              ChangelogRequest.startAfter(0)
                  .withEndSnapshotId(table.getTaggedSnapshotId(LAST_TAG)))) {
        for (ChangelogBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
          changes.addAll(formatRows(batch.rows()));
        }
      }
      changes.stream().sorted().forEach(lines::add);
    }
    return lines;
  }

  static List<String> scanRows(Table table, long snapshotId) {
    List<String> rows = new ArrayList<>();
    try (TableScanner scanner =
        table.openScanner(ScanRequest.ALL_ROWS.withSnapshot(table.createPosition(snapshotId)))) {
      for (VectorSchemaRoot batch = scanner.readBatch();
          batch != null;
          batch = scanner.readBatch()) {
        rows.addAll(formatRows(batch));
      }
    }
    return rows.stream().sorted().toList();
  }

  private static List<String> formatRows(VectorSchemaRoot batch) {
    return readRows(batch).stream().map(Object::toString).toList();
  }

  /** Returns JSON values by column name. */
  static List<Map<String, Object>> readRows(VectorSchemaRoot batch) {
    return IntStream.range(0, batch.getRowCount())
        .<Map<String, Object>>mapToObj(index -> {
          var row = new TreeMap<>(ArrowValues.readRow(batch, index));
          row.replaceAll((_, value) -> ArrowValues.convertToJson(value));
          return row;
        })
        .toList();
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }
}
