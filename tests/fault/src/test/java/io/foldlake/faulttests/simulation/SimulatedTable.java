package io.foldlake.faulttests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.changelog.ChangeColumns;
import io.foldlake.changelog.ChangelogBatch;
import io.foldlake.changelog.ChangelogProjection;
import io.foldlake.changelog.arrow.ByteRange;
import io.foldlake.format.ChangeBatch;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.RowBatchBuilder;
import io.foldlake.format.TableSchema;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.CommitBuilder;
import io.foldlake.server.api.CommitResult;
import io.foldlake.server.api.PlanResults;
import io.foldlake.server.api.SnapshotReader;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.MergeOptions.Rule;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.TableOptions;
import io.foldlake.table.metadata.WriteMode;
import io.foldlake.table.scan.ScanOutput;
import io.foldlake.table.scan.ScanPlan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The table of a simulation, and the conversions between its batches and the history's records. */
final class SimulatedTable {
  static final String NAME = "shipments";

  /** Longer than the key prefixes that merges compare and the key bounds that manifests store. */
  private static final String KEY_PREFIX = "shipment/".repeat(9);

  private final KeyShape keyShape;
  private final Rule rule;
  private final int keyColumnCount;
  private final ExtraColumns extras;
  private final List<ColumnDefinition> columns = new ArrayList<>();
  private final Map<Long, Integer> skippedRowCounts = new TreeMap<>();

  /** How the key columns represent the history's integer keys. */
  enum KeyShape {
    INTEGER,
    STRING,
    COMPOSITE
  }

  SimulatedTable(KeyShape keyShape) {
    this(keyShape, Rule.LAST_WRITE);
  }

  SimulatedTable(KeyShape keyShape, Rule rule) {
    this.rule = rule;
    this.keyShape = keyShape;
    if (keyShape != KeyShape.INTEGER) {
      addColumn("name", ColumnType.Kind.STRING, false);
    }
    if (keyShape != KeyShape.STRING) {
      addColumn("id", ColumnType.Kind.INT64, false);
    }
    keyColumnCount = columns.size();
    if (rule != Rule.LAST_WRITE) {
      addColumn(MergeModel.NUMBER_COLUMN, ColumnType.Kind.INT64, true);
    }
    addColumn("value", ColumnType.Kind.STRING, true);
    extras =
        new ExtraColumns(columns.size(), rule != Rule.PARTIAL_UPDATE && rule != Rule.AGGREGATION);
  }

  ExtraColumns getExtraColumns() {
    return extras;
  }

  /** Returns the definition with an extra column in front, whose drop moves all others. */
  TableDefinition prependExtraColumn(TableDefinition definition) {
    List<ColumnDefinition> extended = new ArrayList<>(columns);
    extended.addFirst(
        new ColumnDefinition(
            columns.size() + 1, "leading", ColumnType.of(ColumnType.Kind.STRING), true));
    return new TableDefinition(
        definition.schema().withColumns(extended), definition.bucketCount(), definition.options());
  }

  SimulatedTable withoutMergeRule() {
    return new SimulatedTable(keyShape);
  }

  Rule getRule() {
    return rule;
  }

  private void addColumn(String name, ColumnType.Kind kind, boolean isNullable) {
    columns.add(new ColumnDefinition(columns.size() + 1, name, ColumnType.of(kind), isNullable));
  }

  TableDefinition createDefinition(int bucketCount, Map<String, String> options) {
    Map<String, String> allOptions = new TreeMap<>(options);
    allOptions.putAll(MergeModel.createOptions(rule));
    return new TableDefinition(
        new TableSchema(columns, IntStream.range(0, keyColumnCount).boxed().toList()),
        bucketCount,
        TableOptions.parseOptions(allOptions));
  }

  private List<Object> encodeKey(long key) {
    return switch (keyShape) {
      case INTEGER -> List.of(key);
      case STRING -> List.of((key % 2 == 0 ? KEY_PREFIX : "/") + key);
      case COMPOSITE -> List.of("\0".repeat(Math.floorMod(key, 3)), Math.floorDiv(key, 3));
    };
  }

  private long decodeKey(List<Object> row) {
    return switch (keyShape) {
      case INTEGER -> (Long) row.get(0);
      case STRING ->
          Long.parseLong(
              ((String) row.get(0)).substring(((String) row.get(0)).lastIndexOf('/') + 1));
      case COMPOSITE -> ((String) row.get(0)).length() + 3 * (Long) row.get(1);
    };
  }

  private String decodeValue(List<Object> row) {
    String value = (String) row.getLast();
    return rule == Rule.LAST_WRITE
        ? value
        : MergeModel.formatRow(value, (Long) row.get(keyColumnCount));
  }

  History.SnapshotRead lookUpRows(
      TableHandle table, Long snapshotId, long minimumSnapshotId, List<Long> keys) {
    return runLookup(keyRows -> table.lookUpRows(snapshotId, keyRows), minimumSnapshotId, keys);
  }

  History.SnapshotRead lookUpRecentRows(TableHandle table, long minSnapshotId, List<Long> keys) {
    return runLookup(
        keyRows -> table.lookUpRecentRows(minSnapshotId, keyRows), minSnapshotId, keys);
  }

  private History.SnapshotRead runLookup(
      Function<RowBatch, CompletableFuture<TableHandle.LookupResponse>> lookup,
      long minimumSnapshotId,
      List<Long> keys) {
    RowBatchBuilder keyRows = new RowBatchBuilder(columns.subList(0, keyColumnCount));
    keys.forEach(key -> keyRows.addRow(encodeKey(key).toArray()));
    TableHandle.LookupResponse response = Futures.join(lookup.apply(keyRows.buildBatch()));
    Map<Long, String> rows = new LinkedHashMap<>();
    addRows(rows, response.schema(), response.result().rows());
    assertThat(Arrays.stream(response.result().requestIndexes()).mapToObj(keys::get).toList())
        .as("the keys at the request indexes")
        .isEqualTo(List.copyOf(rows.keySet()));
    return new History.SnapshotRead(
        response.snapshotId(), minimumSnapshotId, keys, response.schema(), rows);
  }

  /** Stages and submits one commit, without waiting for its outcome. */
  CompletableFuture<CommitResult> submitCommit(
      TableHandle table, String writerId, long sequence, List<History.Operation> operations) {
    TableDefinition definition = TableHandle.readCommitDefinition(table::getDefinition);
    try (CommitBuilder builder = table.beginCommit(definition, writerId, sequence)) {
      appendOperations(builder, definition, operations, 100);
      return builder.submitCommit();
    }
  }

  /** Appends rows of a table that has not been altered. */
  void appendOperations(
      CommitBuilder builder, List<History.Operation> operations, int batchRowCount) {
    appendOperations(builder, createDefinition(1, Map.of()), operations, batchRowCount);
  }

  void appendOperations(
      CommitBuilder builder,
      TableDefinition definition,
      List<History.Operation> operations,
      int batchRowCount) {
    if (rule == Rule.PARTIAL_UPDATE
        && operations.stream().allMatch(operation -> operation.number() == null)) {
      builder.setWriteMode(
          new WriteMode(
              false,
              columns.stream()
                  .filter(column -> !column.name().equals(MergeModel.NUMBER_COLUMN))
                  .map(ColumnDefinition::fieldId)
                  .toList()));
    }
    for (int from = 0; from < operations.size(); from += batchRowCount) {
      RowBatchBuilder rows = new RowBatchBuilder(definition.schema().columns());
      BitSet deletes = new BitSet();
      for (int index = from; index < Math.min(operations.size(), from + batchRowCount); index++) {
        List<Object> row = new ArrayList<>(encodeKey(operations.get(index).key()));
        if (rule != Rule.LAST_WRITE) {
          row.add(operations.get(index).number());
        }
        row.add(Objects.requireNonNullElse(operations.get(index).value(), ""));
        rows.addValues(extras.expandRow(definition, row));
        deletes.set(index - from, operations.get(index).value() == null);
      }
      builder.appendChanges(new ChangeBatch(rows.buildBatch(), deletes));
    }
  }

  List<History.Change> readChanges(TableHandle table, long snapshotId) {
    return readChanges(table, snapshotId, table.getChangelogFiles(snapshotId));
  }

  List<History.Change> readChanges(TableHandle table, long snapshotId, List<ChangelogFile> files) {
    List<History.Change> changes = new ArrayList<>();
    for (ChangelogFile file : files) {
      TableSchema schema = table.getDefinition().revertColumnsTo(snapshotId).schema();
      for (ChangelogBatch batch : readBatches(table, snapshotId, schema, file)) {
        List<List<Object>> rows = extras.checkRows(schema, batch.decodeRows(schema.columns()));
        byte[] kinds = batch.decodeKinds();
        int[] commitIndexes = batch.decodeCommitIndexes();
        for (int row = 0; row < rows.size(); row++) {
          changes.add(
              new History.Change(
                  kinds[row],
                  commitIndexes[row],
                  decodeKey(rows.get(row)),
                  decodeValue(rows.get(row))));
        }
      }
    }
    return changes;
  }

  Map<Long, String> scanRows(SnapshotReader reader) {
    TableSchema schema = reader.getSnapshot().getDefinition().schema();
    Map<Long, String> rows = new TreeMap<>();
    for (BucketState bucket : reader.getSnapshot().getBuckets()) {
      assertThat(bucket.runs())
          .as("the sorted runs of a bucket")
          .hasSizeLessThanOrEqualTo(reader.getSnapshot().getDefinition().options().maxSortedRuns());
      reader
          .scanBucket(
              bucket.bucket(),
              IntStream.range(0, schema.columns().size()).boxed().toList(),
              List.of())
          .forEachRemaining(batch -> addRows(rows, schema, batch));
    }
    assertThat(reader.getSnapshot().countLiveRows()).as("the row count").isEqualTo(rows.size());
    return rows;
  }

  /** Has the owners send all rows. A grouped plan has a group for each. */
  Map<Long, String> scanOnOwners(
      TableHandle table, Snapshot snapshot, boolean isGrouped, Consumer<PlanResults> afterResult) {
    TableSchema schema = snapshot.getDefinition().schema();
    List<ScanOutput> outputs =
        IntStream.range(0, schema.columns().size())
            .mapToObj(index -> new ScanOutput(ScanOutput.Function.VALUE, index))
            .toList();
    var plan = new ScanPlan(outputs, List.of(), isGrouped, null);
    Map<Long, String> rows = new TreeMap<>();
    try (PlanResults results = table.startPlan(table.readHead().snapshot(), snapshot, plan, 2)) {
      for (RowBatch batch; (batch = results.takeRows()) != null; ) {
        if (batch.rowCount() > 0) {
          addRows(rows, schema, batch);
          afterResult.accept(results);
        }
      }
    }
    return rows;
  }

  private void addRows(Map<Long, String> rows, TableSchema schema, RowBatch batch) {
    for (List<Object> row : extras.checkRows(schema, batch)) {
      assertThat(rows.put(decodeKey(row), decodeValue(row)))
          .as("another row of key=%s", decodeKey(row))
          .isNull();
    }
  }

  /** Returns the rows that the early changelog files read so far have in their skip lists. */
  long getSkippedRowCount() {
    return skippedRowCounts.values().stream().mapToLong(Integer::longValue).sum();
  }

  private BitSet readSkippedRows(TableHandle table, long snapshotId, ChangelogFile file) {
    BitSet rows = table.readSkippedRows(snapshotId, file);
    skippedRowCounts.put(file.file().id(), rows.cardinality());
    return rows;
  }

  private List<ChangelogBatch> readBatches(
      TableHandle table, long snapshotId, TableSchema schema, ChangelogFile file) {
    BitSet skippedRows =
        file.skippedRows() == null ? new BitSet() : readSkippedRows(table, snapshotId, file);
    int fileBytes = file.file().sizeBytes();
    List<ChangelogBatch> batches = new ArrayList<>();
    for (int index = 0; index < ChangelogProjection.countSegments(fileBytes); index++) {
      var projection =
          new ChangelogProjection(
              snapshotId, fileBytes, index, schema.columns(), file.buckets(), skippedRows, false);
      byte[] content = ByteRange.wrapBuffers(table.readChangelog(file, projection)).copyToArray();
      batches.addAll(projection.parseBatches(ByteBuffer.wrap(content)));
    }
    for (ChangelogBatch batch : batches) {
      assertThat(((LongColumn) batch.decodeColumn(ChangeColumns.SNAPSHOT_ID)).values())
          .containsOnly(snapshotId);
    }
    return batches;
  }
}
