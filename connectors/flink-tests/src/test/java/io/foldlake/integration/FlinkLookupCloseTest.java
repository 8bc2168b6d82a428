package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import io.foldlake.flink.ConnectionSettings;
import io.foldlake.flink.TableReference;
import io.foldlake.flink.lookup.KeyLookupFunction;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.functions.FunctionContext;
import org.apache.flink.table.types.logical.IntType;
import org.apache.flink.table.types.logical.RowType;
import org.junit.jupiter.api.Test;

/** Uses and closes a lookup function while its thread runs a callback. */
class FlinkLookupCloseTest extends StoppedJobFixture {
  FlinkLookupCloseTest(FlinkTestCluster cluster) {
    super(cluster);
  }

  private KeyLookupFunction openFunction() {
    KeyLookupFunction function =
        new KeyLookupFunction(
            new TableReference(
                new ConnectionSettings(cluster.getEndpoints(), null, null, true),
                sourceName,
                cluster.client.openTable(sourceName).getTableId(),
                /* schemaSnapshotId= */ 1),
            List.of("id"),
            new RowType(List.of(new RowType.RowField("id", new IntType(false)))),
            new int[][] {{0}},
            /* snapshotId= */ null);
    function.open(new FunctionContext(null));
    return function;
  }

  @Test
  void answersAllQueuedKeysFromTheLatestSnapshot() throws Exception {
    KeyLookupFunction function = openFunction();
    try {
      Thread lookupThread = blockLookupThread(function);
      List<List<Integer>> keys = IntStream.range(100_000, 103_500).mapToObj(List::of).toList();
      var lookups =
          keys.stream()
              .map(key -> function.asyncLookup(GenericRowData.of(key.getFirst())))
              .toList();
      Table table = cluster.client.openTable(sourceName);
      try (TableWriter writer = table.openWriter();
          VectorSchemaRoot rows =
              ArrowValues.createBatch(
                  table.getSchema(),
                  keys.stream()
                      .map(key ->
                          Arrays.asList(
                              Arrays.copyOf(key.toArray(), table.getSchema().getFields().size())))
                      .toList(),
                  cluster.client.getAllocator())) {
        writer.commitRows(rows);
      }

      lookupThread.interrupt();

      assertThat(lookups).allSatisfy(lookup -> assertThat(lookup.get()).hasSize(1));
    } finally {
      function.close();
    }
  }

  @Test
  void closesLookupWhoseCallbackClearsInterrupt() throws Exception {
    KeyLookupFunction function = openFunction();
    Thread lookupThread = blockLookupThread(function);
    try {
      Thread closingThread = Thread.ofPlatform().daemon().start(function::close);
      assertThat(closingThread.join(Duration.ofSeconds(90))).as("close has returned").isTrue();
    } finally {
      lookupThread.interrupt();
    }
  }

  /** Returns the lookup thread once it is in a callback that consumes the next interrupt. */
  private static Thread blockLookupThread(KeyLookupFunction function) throws Exception {
    Thread testThread = Thread.currentThread();
    while (true) {
      CompletableFuture<Thread> callbackThread = new CompletableFuture<>();
      var _ =
          function
              .asyncLookup(GenericRowData.of(1))
              .whenComplete((_, _) -> {
                callbackThread.complete(Thread.currentThread());
                while (!Thread.currentThread().equals(testThread) && !Thread.interrupted()) {
                  LockSupport.park();
                }
              });
      // The caller runs the callback of a lookup that is already complete.
      if (!callbackThread.get().equals(testThread)) {
        return callbackThread.get();
      }
    }
  }
}
