package io.foldlake.faulttests.blackbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.ChangelogBatch;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.ClientOptions;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableScanner;
import io.foldlake.client.TableWriter;
import io.foldlake.common.FoldlakeException;
import io.foldlake.table.metadata.MergeOptions.Rule;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares {@link TableModel} with a node in a seeded sequence of commits, restores, compactions
 * and restarts. Few keys and old bases make frequent what the concurrent workload rarely meets.
 */
class TableModelTest {
  private static final long SEED = Long.getLong("modelSeed", 1);
  private static final int STEP_COUNT = Integer.getInteger("modelStepCount", 40);
  private static final int STEPS_PER_RESTART = 25;
  private static final int TIMEOUT_SECONDS = 180;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void matchesNodeUnderEveryMergeRule() throws IOException {
    try (NodeProcesses nodes = new NodeProcesses(directory, 1)) {
      ClientOptions options =
          ClientOptions.forEndpoints(nodes.getEndpoints())
              .withRetryTimeout(Duration.ofSeconds(TIMEOUT_SECONDS));
      try (FoldlakeClient client = FoldlakeClient.connectTo(options)) {
        StockActions gateway =
            new StockActions(
                options.credentials(),
                nodes.getEndpoints().getFirst(),
                client.getAllocator(),
                TIMEOUT_SECONDS);
        List<ComparedTable> tables =
            Stream.of(Rule.values()).map(rule -> new ComparedTable(client, gateway, rule)).toList();
        for (int step = 1; step <= STEP_COUNT; step++) {
          if (step % STEPS_PER_RESTART == 0) {
            nodes.killNode(0);
            nodes.startNode(0);
          }
          for (ComparedTable table : tables) {
            table.runStep(step);
          }
        }
      }
    }
  }

  private record State(long snapshotId, TableModel model) {}

  /** A table of the node, and its model. */
  private static final class ComparedTable {
    private final SplittableRandom random = new SplittableRandom(SEED);
    private final List<State> states = new ArrayList<>();
    private final StockActions gateway;
    private final Traffic traffic;
    private final Table table;

    ComparedTable(FoldlakeClient client, StockActions gateway, Rule rule) {
      this.gateway = gateway;
      traffic = new Traffic(SEED, Traffic.MARKER_KEY_COUNT + 400, rule);
      table =
          client.createTable(
              rule.name(), ArrowRows.TABLE_SCHEMA, List.of("id"), 2, traffic.createMergeOptions());
      states.add(new State(0, new TableModel(traffic)));
    }

    void runStep(int sequence) {
      commitRows(sequence);
      if (random.nextInt(3) == 0) {
        int targetIndex = random.nextInt(states.size());
        restoreTable(
            states.get(targetIndex), states.get(random.nextInt(targetIndex, states.size())));
      }
      if (random.nextInt(8) == 0) {
        table.compactTable();
      }
    }

    private void commitRows(int sequence) {
      long commitId = Traffic.createCommitId(1 + sequence % 2, sequence);
      try (TableWriter writer = table.openWriter("writer", sequence);
          VectorSchemaRoot rows =
              ArrowRows.encodeCommit(traffic.generateCommit(commitId), gateway.allocator())) {
        checkSnapshot(writer.commitRows(rows).snapshotId(), Map.of(0, commitId), null);
      }
    }

    private void restoreTable(State target, State base) {
      Map<String, Object> request =
          Map.of(
              "table",
              table.getName(),
              "snapshot_id",
              target.snapshotId(),
              "base_snapshot_id",
              base.snapshotId(),
              "writer_id",
              "restore-" + states.size());
      checkSnapshot(
          sendRestore(request), Map.of(), new TableModel.Restore(target.model(), base.model()));
    }

    /** Repeats the request after a retryable error, and returns the snapshot id of its reply. */
    private long sendRestore(Map<String, Object> request) {
      long startNanos = System.nanoTime();
      while (true) {
        try {
          return gateway.runAction("restore_table", request).required("snapshot_id").asLong();
        } catch (FoldlakeException e) {
          if (!e.getCode().isRetryable()
              || Duration.ofNanos(System.nanoTime() - startNanos).toSeconds() > TIMEOUT_SECONDS) {
            throw e;
          }
          ClientContext.sleepMillis(200);
        }
      }
    }

    private void checkSnapshot(
        long snapshotId, Map<Integer, Long> commitIds, TableModel.@Nullable Restore restore) {
      TableModel model = states.getLast().model().copyModel();
      Digest expectedChanges = model.applySnapshot(snapshotId, new TreeMap<>(commitIds), restore);
      states.add(new State(snapshotId, model));
      assertThat(List.of(readChanges(snapshotId), scanRows(snapshotId)))
          .as(
              "the changes and rows of rule=%s snapshotId=%d isRestore=%s",
              traffic.rule(), snapshotId, restore != null)
          .containsExactly(expectedChanges, model.scanRows(Traffic.AMOUNT_BOUND));
    }

    private Digest readChanges(long snapshotId) {
      ChangeDigester digester = new ChangeDigester();
      try (ChangelogReader reader =
          table.openChangelogReader(
              ChangelogRequest.startAfter(snapshotId - 1).withEndSnapshotId(snapshotId))) {
        for (ChangelogBatch batch; (batch = reader.readBatch()) != null; ) {
          StreamClient.digestBatch(batch, false, digester, _ -> {});
        }
      }
      return digester.getDigest();
    }

    private Digest scanRows(long snapshotId) {
      try (TableScanner scanner =
          table.openScanner(ScanRequest.ALL_ROWS.withSnapshotId(snapshotId))) {
        return SnapshotClients.digestRows(scanner, false, _ -> {});
      }
    }
  }
}
