package io.foldlake.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableScanner;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;

/** Applies Debezium's change events to a table in order, one batch of events a commit. */
final class DebeziumImport {
  private static final int MAX_QUOTED_LENGTH = 60;

  private final Table table;
  private final ImportCommits commits;
  private final BufferAllocator allocator;
  private final TextConverter converter;
  private final List<String> columnNames;
  private final List<String> recordNames;
  private final int[] keyIndexes;
  private final List<DebeziumValues> decoders;
  private final Map<String, Integer> indexesByField = new ConcurrentHashMap<>();
  private final UnavailableValues unavailableValues;
  private final List<DebeziumChange> changes = new ArrayList<>();
  private final SourceRegistry sourceRegistry;
  private final KeyChangeRegistry keyChanges;

  /** The source tables of the upserts in {@link #changes}. */
  private final Set<String> sourceTables = new HashSet<>();

  private @Nullable DebeziumEvent previousEvent;

  DebeziumImport(
      Table table,
      ImportOptions options,
      DebeziumOptions debezium,
      BufferAllocator allocator,
      ImportCommits commits) {
    this.table = table;
    this.commits = commits;
    this.allocator = allocator;
    sourceRegistry = new SourceRegistry(table, commits, debezium.truncatesUnknownRows());
    keyChanges = new KeyChangeRegistry(table);
    converter =
        new TextConverter(
            table,
            Map.of(),
            FileFormat.JSONL,
            _ -> ValueParser.createPlainParser(options.dateOrder(), options.decimalMark()),
            allocator);
    List<Field> fields = table.getSchema().getFields();
    columnNames = fields.stream().map(Field::getName).toList();
    recordNames =
        Stream.concat(columnNames.stream(), Stream.of(ColumnNames.OPERATION_COLUMN)).toList();
    keyIndexes = table.getPrimaryKey().stream().mapToInt(columnNames::indexOf).toArray();
    decoders = fields.stream().map(field -> new DebeziumValues(field, debezium)).toList();
    unavailableValues =
        new UnavailableValues(
            columnNames, keyIndexes, debezium.nullArrayAction(), this::lookUpRows);
  }

  /** Throws INVALID_ARGUMENT unless the table's rows would follow those of the source. */
  static void checkMergeRule(String tableName, Map<String, String> options) {
    String rule = options.getOrDefault("merge_rule", "last_write");
    if (!rule.equals("last_write")) {
      throw FoldlakeException.invalidArgument(
          "table=%s has merge_rule=%s, but change events replace rows in order and need last_write",
          tableName, rule);
    }
  }

  void importEvents(DebeziumReader reader, ProgressListener progress) throws IOException {
    for (var events = reader.readEvents(); events != null; events = reader.readEvents()) {
      List<@Nullable String @Nullable []> newRows =
          events.parallelStream().map(this::tryDecodeNewRow).toList();
      try {
        for (int index = 0; index < events.size(); index++) {
          applyEvent(events.get(index), newRows.get(index));
          previousEvent = events.get(index);
        }
      } finally {
        // A pipe cannot be read again, so the events before an invalid one are committed.
        commitChanges();
      }
      commits.checkCommits();
      progress.reportProgress(commits.getRowCount(), reader.getFraction());
    }
  }

  /** Returns null for an invalid row, which is decoded again in order, when more is evident. */
  private @Nullable String @Nullable [] tryDecodeNewRow(DebeziumEvent event) {
    try {
      return decodeRow(event, false);
    } catch (FoldlakeException e) {
      return null;
    }
  }

  private void applyEvent(DebeziumEvent event, @Nullable String @Nullable [] newRow) {
    if (event.operation() == 't') {
      truncateTable(event);
    } else if (event.operation() == 'd') {
      changes.add(DebeziumChange.createDelete(event.lineNumber(), decodeRow(event, true)));
    } else {
      // PostgreSQL's connector sends a key change as a delete and an insert at one position.
      boolean followsDelete =
          event.operation() == 'c'
              && previousEvent != null
              && previousEvent.operation() == 'd'
              && previousEvent.source().path("lsn").equals(event.source().path("lsn"));
      DebeziumChange upsert =
          new DebeziumChange(
              event.lineNumber(),
              newRow != null ? newRow : decodeRow(event, false),
              false,
              followsDelete,
              keyChanges.canBeReplayed(event));
      if (event.operation() == 'u' && event.before().isObject()) {
        DebeziumChange delete =
            DebeziumChange.createDelete(event.lineNumber(), decodeRow(event, true));
        List<@Nullable String> oldKey = delete.getKey(keyIndexes);
        if (!oldKey.contains(null) && !oldKey.equals(upsert.getKey(keyIndexes))) {
          changes.add(delete);
          upsert =
              new DebeziumChange(
                  event.lineNumber(), upsert.values(), false, true, upsert.canBeReplayed());
        }
      }
      if (event.operation() == 'u' || upsert.followsDelete()) {
        markNullArrays(event, upsert.values());
      }
      changes.add(upsert);
      if (upsert.followsDelete() && upsert.hasUnavailableValue()) {
        keyChanges.recordKeyChange(event);
      }
      sourceTables.add(event.sourceTable());
    }
  }

  private void markNullArrays(DebeziumEvent event, @Nullable String[] values) {
    for (Map.Entry<String, JsonNode> field : event.after().properties()) {
      if (field.getValue().isNull() && NullArrays.canBeUnchanged(event, field.getKey())) {
        int index = findColumnIndex(field.getKey(), event.lineNumber());
        if (decoders.get(index).canHoldArray() && !isKeyColumn(index)) {
          values[index] = NullArrays.MARKER;
        }
      }
    }
  }

  /** Decodes the key of the event's {@code before}, or else all of its {@code after}. */
  private @Nullable String[] decodeRow(DebeziumEvent event, boolean isOldKey) {
    @Nullable String[] values = new String[columnNames.size()];
    for (Map.Entry<String, JsonNode> field :
        (isOldKey ? event.before() : event.after()).properties()) {
      int index = findColumnIndex(field.getKey(), event.lineNumber());
      if (isOldKey && !isKeyColumn(index)) {
        continue;
      }
      try {
        values[index] =
            decoders.get(index).decodeValue(field.getValue(), event.fields().get(field.getKey()));
      } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
        throw FoldlakeException.invalidArgument(
            "line=%d column=%s value=%." + MAX_QUOTED_LENGTH + "s cannot be decoded: %s",
            event.lineNumber(),
            field.getKey(),
            field.getValue(),
            e.getMessage());
      }
    }
    return values;
  }

  private boolean isKeyColumn(int index) {
    return Arrays.stream(keyIndexes).anyMatch(keyIndex -> keyIndex == index);
  }

  private int findColumnIndex(String field, long lineNumber) {
    Integer index = indexesByField.get(field);
    return index != null ? index : matchField(field, lineNumber);
  }

  private synchronized int matchField(String field, long lineNumber) {
    Integer index = indexesByField.get(field);
    if (index == null) {
      index =
          ColumnNames.findName(field, columnNames)
              .map(columnNames::indexOf)
              .filter(similarIndex ->
                  columnNames.contains(field) || !indexesByField.containsValue(similarIndex))
              .orElseThrow(() ->
                  FoldlakeException.invalidArgument(
                      "line=%d has column=%s, which is not among the table's columns=%s; add it with `foldlake table alter`",
                      lineNumber, field, columnNames));
      indexesByField.put(field, index);
    }
    return index;
  }

  private void commitChanges() {
    if (changes.isEmpty()) {
      return;
    }
    List<DebeziumChange> taken = List.copyOf(changes);
    changes.clear();
    try (VectorSchemaRoot batch =
        convertChanges(unavailableValues.fillValues(taken, this::commitChange))) {
      if (keyChanges.hasUncommittedPosition()) {
        sourceRegistry.registerSources(sourceTables, batch.getSchema(), allocator);
        keyChanges.commitBatch(commits, batch, taken.getLast().lineNumber());
      } else {
        sourceRegistry.commitBatch(batch, taken.getLast().lineNumber(), sourceTables);
      }
    }
    sourceTables.clear();
  }

  private void commitChange(DebeziumChange change) {
    try (VectorSchemaRoot batch = convertChanges(List.of(change))) {
      commits.commitPart(batch);
    }
  }

  private VectorSchemaRoot convertChanges(List<DebeziumChange> converted) {

    return converter.convertRecords(
        recordNames, converted.parallelStream().map(DebeziumChange::buildRecord).toList());
  }

  private List<@Nullable String @Nullable []> lookUpRows(List<DebeziumChange> requests) {
    commits.awaitCommits();
    // Only the key of a delete is converted.
    try (VectorSchemaRoot deletes =
        convertChanges(
            requests.stream()
                .map(change -> DebeziumChange.createDelete(change.lineNumber(), change.values()))
                .toList())) {
      return StoredRows.lookUpRows(
          table,
          new VectorSchemaRoot(table.getPrimaryKey().stream().map(deletes::getVector).toList()));
    }
  }

  private void truncateTable(DebeziumEvent event) {
    commitChanges();
    commits.awaitCommits();
    try (TableScanner scanner =
        table.openScanner(ScanRequest.ALL_ROWS.withColumns(table.getPrimaryKey()))) {
      VectorSchemaRoot keys = scanner.readBatch();
      // Read after the scan has begun, the registration covers every row of its snapshot.
      if (keys != null) {
        sourceRegistry.checkTruncate(event);
      }
      commits.beginStep(event.lineNumber());
      for (; keys != null; keys = scanner.readBatch()) {
        commitDeletes(keys);
      }
    }
    commits.finishStep();
  }

  private void commitDeletes(VectorSchemaRoot keys) {
    try (VarCharVector operations = new VarCharVector(ColumnNames.OPERATION_COLUMN, allocator)) {
      byte[] delete = {'D'};
      for (int row = 0; row < keys.getRowCount(); row++) {
        operations.setSafe(row, delete);
      }
      operations.setValueCount(keys.getRowCount());
      commits.commitPart(
          new VectorSchemaRoot(
              Stream.concat(keys.getFieldVectors().stream(), Stream.of(operations)).toList()));
    }
  }
}
