package io.foldlake.flink.benchmark;

import io.foldlake.benchmarks.workload.ChangeGenerator;
import io.foldlake.benchmarks.workload.ShipmentBatchBuilder;
import io.foldlake.benchmarks.workload.ShipmentSchema;
import io.foldlake.benchmarks.workload.Traffic;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import java.util.List;
import java.util.Map;

/** Writes the shipments workload of {@code foldlake bench} to one table, with a new seed. */
final class ShipmentTraffic implements AutoCloseable {
  static final int MAX_COMMIT_ROW_COUNT = 20_000;

  private final Table table;
  private final TableWriter writer;
  private final ShipmentBatchBuilder builder;
  private final ChangeGenerator generator;
  private final long rowCount;
  private long version = System.currentTimeMillis() * 1000;

  ShipmentTraffic(FoldlakeClient client, String tableName, long rowCount) {
    this.rowCount = rowCount;
    table = createTable(client, tableName);
    writer = table.openWriter();
    long seed = Traffic.drawSeed();
    builder = new ShipmentBatchBuilder(client.getAllocator(), seed, MAX_COMMIT_ROW_COUNT);
    generator =
        new ChangeGenerator(
            new Traffic(seed, rowCount, 200_000, Traffic.Skew.ZIPF), rowCount, 0, 1);
  }

  static Table createTable(FoldlakeClient client, String name) {
    return client.createTable(
        name,
        ShipmentSchema.TABLE,
        List.of(ShipmentSchema.KEY),
        16,
        Map.of("snapshot_retention", "30s"));
  }

  Table getTable() {
    return table;
  }

  void loadRows() {
    for (long start = 0; start < rowCount; start += MAX_COMMIT_ROW_COUNT) {
      for (long key = start; key < Math.min(rowCount, start + MAX_COMMIT_ROW_COUNT); key++) {
        builder.appendChange(key, version++, false);
      }
      var _ = writer.commitRowsAsync(builder.buildBatch());
    }
    writer.awaitCommits();
  }

  void submitChanges(int changeCount) {
    for (int index = 0; index < changeCount; index++) {
      generator.generateChange();
      builder.appendChange(generator.getKey(), version++, generator.isDelete());
    }
    var _ = writer.commitRowsAsync(builder.buildBatch());
  }

  /** Returns the latest snapshot once every submitted change is committed. */
  long awaitChanges() {
    writer.awaitCommits();
    return table.describeTable().snapshotId();
  }

  @Override
  public void close() {
    try (builder) {
      writer.close();
    }
  }
}
