package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.ChangelogBatch;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableScanner;
import io.foldlake.client.TableWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** A table of {@code id} and {@code value}, and conversions between its rows and maps. */
final class CounterTable {
  private static final Field ID = Field.notNullable("id", new ArrowType.Int(64, true));
  private static final Field VALUE = Field.nullable("value", new ArrowType.Int(64, true));
  private static final Schema CHANGE_SCHEMA =
      new Schema(List.of(ID, VALUE, Field.notNullable("_op", ArrowType.Utf8.INSTANCE)));

  private CounterTable() {}

  static Table createTable(FoldlakeClient client, String name, Map<String, String> options) {
    return client.createTable(name, new Schema(List.of(ID, VALUE)), List.of("id"), 8, options);
  }

  /** Returns random upserts and deletes of 2,000 keys, and applies them to {@code expectedRows}. */
  static VectorSchemaRoot generateChanges(
      Random random, int changeCount, Map<Long, Long> expectedRows, BufferAllocator allocator) {
    List<List<Object>> changes = new ArrayList<>();
    for (int index = 0; index < changeCount; index++) {
      long id = random.nextInt(2000);
      Long value = random.nextInt(10) == 0 ? null : random.nextLong();
      expectedRows.compute(id, (key, previous) -> value);
      changes.add(Arrays.asList(id, value, value == null ? "D" : "U"));
    }
    return ArrowValues.createBatch(CHANGE_SCHEMA, changes, allocator);
  }

  /** Each change is an id, a value and an operation. */
  static VectorSchemaRoot createChanges(List<List<Object>> changes, FoldlakeClient client) {
    return ArrowValues.createBatch(CHANGE_SCHEMA, changes, client.getAllocator());
  }

  /** Makes commits of 50 random changes, and returns the snapshot of the last. */
  static long commitChanges(
      FoldlakeClient client,
      Table table,
      Random random,
      int commitCount,
      Map<Long, Long> expectedRows) {
    long snapshotId = 0;
    try (TableWriter writer = table.openWriter()) {
      for (int commit = 0; commit < commitCount; commit++) {
        try (VectorSchemaRoot changes =
            generateChanges(random, 50, expectedRows, client.getAllocator())) {
          snapshotId = writer.commitRows(changes).snapshotId();
        }
      }
    }
    return snapshotId;
  }

  /** Folds the whole changelog. */
  static Map<Long, Long> foldChanges(Table table) {
    Map<Long, Long> rows = new HashMap<>();
    try (ChangelogReader reader =
        table.openChangelogReader(
            ChangelogRequest.startAfter(0).withEndSnapshotId(table.describeTable().snapshotId()))) {
      for (ChangelogBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
        foldBatch(batch.rows(), rows);
      }
    }
    return rows;
  }

  static Map<Long, Long> scanRows(Table table, ScanRequest request) {
    Map<Long, Long> rows = new ConcurrentHashMap<>();
    try (TableScanner scanner = table.openScanner(request)) {
      scanner.readBatchesInParallel(batch -> foldBatch(batch, rows));
    }
    return rows;
  }

  /**
   * Applies rows or changes, and checks that no row comes twice and that each before-image is
   * exact.
   */
  static void foldBatch(VectorSchemaRoot batch, Map<Long, Long> rows) {
    for (int index = 0; index < batch.getRowCount(); index++) {
      Map<String, Object> row = ArrowValues.readRow(batch, index);
      if (row.getOrDefault("_kind", "+I").toString().startsWith("-")) {
        assertThat(rows.remove((Long) row.get("id"))).isEqualTo(row.get("value"));
      } else {
        assertThat(rows.put((Long) row.get("id"), (Long) row.get("value"))).isNull();
      }
    }
  }
}
