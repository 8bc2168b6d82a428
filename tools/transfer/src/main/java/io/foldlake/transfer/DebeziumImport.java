package io.foldlake.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableScanner;
import io.foldlake.common.FoldlakeException;
import io.foldlake.transfer.DebeziumOptions.NullArrayAction;
import io.foldlake.transfer.ImportPosition.Kind;
import io.foldlake.transfer.ImportPosition.Order;
import io.foldlake.transfer.SeenEvents.EventId;
import java.io.IOException;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;

/**
 * Applies Debezium's change events to a table in order, one batch of events a commit. Once a key
 * change has moved unavailable values, events up to it are skipped and compared with the table.
 * Other repeated events are applied again, so they need to be in order only for each key.
 */
final class DebeziumImport implements UnavailableValues.RowLookup {
  private static final int MAX_QUOTED_LENGTH = 60;

  /** Bounds the memory of {@link #deferredEvents}. */
  private static final int MAX_DEFERRED_EVENT_COUNT = 10_000;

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
  private final DebeziumOptions debezium;
  private final UnconfirmedValues unconfirmedValues;
  private final SnapshotRows snapshotRows;

  /** Whether the last applied streamed event repeats the delete at a position of kind READ. */
  private boolean followsReappliedDelete;

  /** Empty unless {@link #changes} is. */
  private final List<DebeziumChange> skippedChanges = new ArrayList<>();

  /** The source tables of the upserts in {@link #changes}. */
  private final Set<String> sourceTables = new HashSet<>();

  /** Events of unknown order, which take that of the next event. */
  private final List<DebeziumEvent> deferredEvents = new ArrayList<>();

  private final SeenEvents seenEvents = new SeenEvents();

  /** Whether the last event had occurred earlier in the input. */
  private boolean isRedelivering;

  /** The last event other than a read, since reads can separate the halves of a key change. */
  private @Nullable DebeziumEvent previousEvent;

  private @Nullable PositionRegistry positionRegistry;

  /** Whether an event was repeated since the last one after the table's position. */
  private boolean isReplaying;

  /** Whether this replay has applied an event, so that the table needs the following ones too. */
  private boolean hasReappliedEvent;

  /**
   * Whether the last applied event is a row of a new snapshot, which supersedes repeated events.
   */
  private boolean followsNewSnapshot;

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
    this.debezium = debezium;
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
    unconfirmedValues = new UnconfirmedValues(columnNames, keyIndexes);
    snapshotRows = new SnapshotRows(keyIndexes, this, unconfirmedValues);
    unavailableValues =
        new UnavailableValues(keyIndexes, debezium, this, unconfirmedValues, snapshotRows);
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
          orderEvent(events.get(index), newRows.get(index));
        }
      } finally {
        // A pipe cannot be read again, so the events before an invalid one are committed.
        commitChanges();
      }
      compareSkippedChanges();
      // A snapshot in progress can still replace an ambiguous row.
      if (events.stream().noneMatch(event -> event.operation() == 'r')) {
        snapshotRows.checkMovedRows();
      }
      commits.checkCommits();
      progress.reportProgress(commits.getRowCount(), reader.getFraction());
    }
    applyDeferredEvents(Order.UNKNOWN);
    compareSkippedChanges();
    snapshotRows.checkMovedRows();
    unconfirmedValues.checkValues();
    snapshotRows.checkStreamedRows();
  }

  /** Returns null for an invalid row, which is decoded again in order, when more is evident. */
  private @Nullable String @Nullable [] tryDecodeNewRow(DebeziumEvent event) {
    try {
      return decodeRow(event, false);
    } catch (FoldlakeException e) {
      return null;
    }
  }

  /** Applies or defers an event according to its order relative to the table's position. */
  private void orderEvent(DebeziumEvent event, @Nullable String @Nullable [] newRow) {
    ImportPosition last = openPositionRegistry(event).getPosition();
    EventPosition position = EventPosition.parsePosition(event);
    if (debezium.reappliesEvents()
        || last == null
        || position == null
        || !last.hasDatabase(position)) {
      applyDeferredEvents(Order.UNKNOWN);
      applyEvent(event, newRow, position, null);
      return;
    }
    Order order = last.findOrder(position);
    if (event.isFullSnapshotRead() && (order == Order.UNKNOWN || last.includesSnapshot(position))) {
      // A snapshot precedes every commit after its LSN.
      order = Order.EARLIER;
    }
    if (order == Order.UNKNOWN
        && last.hasMovedValues()
        && deferredEvents.size() < MAX_DEFERRED_EVENT_COUNT) {
      deferredEvents.add(event);
      return;
    }
    // A replay passes the position before it has a later event.
    applyDeferredEvents(order == Order.EQUAL ? Order.EARLIER : order);
    applyEvent(event, newRow, position, order);
  }

  private void applyDeferredEvents(Order order) {
    deferredEvents.forEach(
        event -> applyEvent(event, null, EventPosition.parsePosition(event), order));
    deferredEvents.clear();
  }

  /** {@code order} is null for an event that is not compared with the table's position. */
  private void applyEvent(
      DebeziumEvent event,
      @Nullable String @Nullable [] newRow,
      @Nullable EventPosition position,
      @Nullable Order order) {
    PositionRegistry registry = openPositionRegistry(event);
    ImportPosition last = registry.getPosition();
    boolean isRepeated = order != null && last != null && trackReplay(event, order, last);
    List<DebeziumChange> decoded = decodeChanges(event, newRow, registry.isKeyChangeAt(position));
    if (event.operation() != 'r') {
      previousEvent = event;
    }
    EventId eventId = position == null ? null : createEventId(event, position, decoded);
    boolean followsRedelivery = isRedelivering;
    isRedelivering = eventId != null && seenEvents.containsEvent(eventId);
    if (isRepeated
        && last != null
        && last.hasMovedValues()
        && isRedelivering
        && !followsRedelivery) {
      confirmSeenEvents(event.lineNumber());
    }
    // A last delete is applied again, since a repeated read at its LSN can have inserted the row.
    if (isRepeated
        && last != null
        && position != null
        && eventId != null
        && last.hasMovedValues()
        && (order != Order.EQUAL || last.kind() != Kind.DELETE)) {
      boolean isConfirmed =
          seenEvents.isConfirmed(eventId) || isSupersededBySnapshot(order, decoded);
      boolean canReapply =
          order != Order.UNKNOWN && event.operation() != 'r' && last.isAfterSkippedEvents(position);
      if (!canReapply || (isConfirmed && !hasReappliedEvent)) {
        seenEvents.addSkippedEvent(eventId, event.lineNumber());
        skipEvent(event, decoded, isConfirmed);
        return;
      }
    }
    compareSkippedChanges();
    if (eventId != null) {
      seenEvents.addAppliedEvent(eventId);
    }
    hasReappliedEvent |= isRepeated;
    followsNewSnapshot = event.isFullSnapshotRead() && !isRepeated;
    if (isRepeated && !changes.isEmpty() && !changes.getLast().isRepeated()) {
      // A last delete needs a snapshot of its own, and a lookup of its row.
      commitChanges();
    }
    if (event.isFirstSnapshotRead()) {
      commitChanges();
      snapshotRows.beginFullSnapshot();
    } else if (event.operation() == 'r' && !event.isFullSnapshotRead()) {
      snapshotRows.beginIncrementalSnapshot();
    }
    if (decoded.isEmpty()) {
      truncateTable(
          event,
          position == null || isRepeated
              ? null
              : registry.advancePosition(position, Kind.INSERT, false));
      return;
    }
    DebeziumChange change = decoded.getLast();
    boolean movesValues = change.movesValues(debezium.nullArrayAction() == NullArrayAction.IGNORE);
    if (movesValues && followsReappliedDelete && order == Order.EQUAL) {
      // The old key can have had a later read's row, so a row at the new key keeps its values.
      // snapshotRows tracks a read at its commit.
      commitChanges();
      if (!snapshotRows.hasReadValues(change)) {
        change = change.markRepeated();
      }
    }
    if (!change.isRead()) {
      followsReappliedDelete =
          change.isDelete()
              && order == Order.EQUAL
              && last != null
              && last.hasMovedValues()
              && (last.kind() == Kind.READ || followsReappliedDelete);
    }
    if (isRepeated && !movesValues) {
      change = change.markRepeated();
    } else if (position != null && change.isRead()) {
      change = change.withPosition(registry.recordRead(event, position));
      if (change.position() == null && !changes.isEmpty() && changes.getLast().isDelete()) {
        // The delete needs a snapshot of its own.
        commitChanges();
      }
    } else if (position != null) {
      boolean isUpdate = event.operation() == 'u' || change.followsDelete();
      Kind kind = change.isDelete() ? Kind.DELETE : isUpdate ? Kind.UPDATE : Kind.INSERT;
      change = change.withPosition(registry.advancePosition(position, kind, movesValues));
    }
    changes.addAll(decoded.subList(0, decoded.size() - 1));
    changes.add(change);
    if (!change.isDelete()) {
      sourceTables.add(event.sourceTable());
    }
  }

  /** Returns whether the reads of a new snapshot have replaced the effect of a repeated event. */
  private boolean isSupersededBySnapshot(@Nullable Order order, List<DebeziumChange> decoded) {
    // An event of UNKNOWN order can be new, and no read has the effect of a truncate.
    if (!followsNewSnapshot || order == Order.UNKNOWN || decoded.isEmpty()) {
      return false;
    }
    // snapshotRows tracks a read at its commit.
    commitChanges();
    return decoded.stream()
        .allMatch(change -> !change.isDelete() || snapshotRows.hasReadValues(change));
  }

  private EventId createEventId(
      DebeziumEvent event, EventPosition position, List<DebeziumChange> decoded) {
    return new EventId(
        position.lsn(),
        position.timeMillis(),
        event.operation(),
        decoded.isEmpty() ? new UUID(0, 0) : unconfirmedValues.hashKey(decoded.getLast()),
        event.after().hashCode());
  }

  private void confirmSeenEvents(long lineNumber) {
    commitChanges();
    compareSkippedChanges();
    if (unconfirmedValues.isEmpty()) {
      seenEvents.confirmEventsBefore(lineNumber);
    }
  }

  private PositionRegistry openPositionRegistry(DebeziumEvent event) {
    if (positionRegistry == null) {
      Set<String> names = new TreeSet<>(debezium.sourceTables());
      positionRegistry =
          new PositionRegistry(
              table, names.size() > 1 ? String.join(",", names) : event.sourceTable());
    }
    return positionRegistry;
  }

  /** Returns whether an event is repeated. Throws INVALID_ARGUMENT if it ends a failed replay. */
  private boolean trackReplay(DebeziumEvent event, Order order, ImportPosition last) {
    // A read after the position can be a part of the replay.
    boolean isStreamed = event.operation() != 'r';
    boolean isLater = isStreamed && order == Order.LATER;
    if (order == Order.EQUAL) {
      unconfirmedValues.confirmTruncate();
    }
    if (isLater && isReplaying) {
      commitChanges();
      compareSkippedChanges();
      unconfirmedValues.checkValues();
      isReplaying = false;
      hasReappliedEvent = false;
    }
    boolean isRepeated = last.includesEvent(order, event.operation());
    isReplaying |= isRepeated;
    return isRepeated;
  }

  private void skipEvent(DebeziumEvent event, List<DebeziumChange> decoded, boolean isConfirmed) {
    commitChanges();
    commits.countSkippedEvent();
    if (decoded.isEmpty()) {
      skippedChanges.clear();
      unconfirmedValues.removeAllValues();
      if (!isConfirmed) {
        unconfirmedValues.addTruncate(event.lineNumber());
      }
    } else if (isConfirmed) {
      compareSkippedChanges();
      decoded.forEach(unconfirmedValues::removeReplacedValues);
    } else {
      decoded.forEach(change -> skippedChanges.add(change.markRepeated()));
    }
  }

  private void compareSkippedChanges() {
    if (!skippedChanges.isEmpty()) {
      unavailableValues.compareSkippedChanges(skippedChanges);
      skippedChanges.clear();
    }
  }

  /** Returns no change for a truncate, and two for an update of the key. */
  private List<DebeziumChange> decodeChanges(
      DebeziumEvent event, @Nullable String @Nullable [] newRow, boolean followsRecordedDelete) {
    if (event.operation() == 't') {
      return List.of();
    }
    if (event.operation() == 'd') {
      return List.of(DebeziumChange.createDelete(event.lineNumber(), decodeRow(event, true)));
    }
    // PostgreSQL's connector sends a key change as a delete and an insert at one position.
    boolean followsDelete =
        event.operation() == 'c'
            && (followsRecordedDelete
                || (previousEvent != null
                    && previousEvent.operation() == 'd'
                    && previousEvent.source().path("lsn").equals(event.source().path("lsn"))));
    JsonNode before =
        followsDelete && previousEvent != null ? previousEvent.before() : event.before();
    @Nullable String[] values = newRow != null ? newRow : decodeRow(event, false);
    List<DebeziumChange> decoded = new ArrayList<>();
    if (event.operation() == 'u' && before.isObject()) {
      @Nullable String[] oldValues = decodeRow(event, true);
      if (Arrays.stream(keyIndexes).allMatch(index -> oldValues[index] != null)
          && Arrays.stream(keyIndexes)
              .anyMatch(index -> !Objects.equals(oldValues[index], values[index]))) {
        decoded.add(DebeziumChange.createDelete(event.lineNumber(), oldValues));
        followsDelete = true;
      }
    }
    if (event.operation() == 'u' || followsDelete) {
      markNullArrays(event, before, values);
    }
    decoded.add(
        new DebeziumChange(
            event.lineNumber(),
            values,
            false,
            followsDelete,
            event.operation() == 'r',
            false,
            null));
    return decoded;
  }

  private void markNullArrays(DebeziumEvent event, JsonNode before, @Nullable String[] values) {
    for (Map.Entry<String, JsonNode> field : event.after().properties()) {
      if (field.getValue().isNull()
          && !before.hasNonNull(field.getKey())
          && NullArrays.canBeUnchanged(event, field.getKey())) {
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
    List<DebeziumChange> filled = unavailableValues.fillValues(taken);
    // A last delete can be half of a key change. In a snapshot of its own, the next import finds
    // the deleted row.
    if (filled.size() > 1 && filled.getLast().isDelete() && filled.getLast().position() != null) {
      List<DebeziumChange> prefix = filled.subList(0, filled.size() - 1);
      commitBatch(prefix, prefix.getLast().lineNumber(), findLastPosition(prefix));
      filled = List.of(filled.getLast());
    }
    commitBatch(filled, taken.getLast().lineNumber(), findLastPosition(filled));
  }

  private static @Nullable ImportPosition findLastPosition(List<DebeziumChange> batch) {
    return batch.reversed().stream()
        .map(DebeziumChange::position)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private void commitBatch(
      List<DebeziumChange> filled, long end, @Nullable ImportPosition position) {
    try (VectorSchemaRoot batch = convertChanges(filled)) {
      if (position != null) {
        sourceRegistry.registerSources(sourceTables, batch.getSchema(), allocator);
        Objects.requireNonNull(positionRegistry).commitBatch(commits, batch, end, position);
      } else {
        sourceRegistry.commitBatch(batch, end, sourceTables);
      }
    }
    sourceTables.clear();
  }

  private VectorSchemaRoot convertChanges(List<DebeziumChange> converted) {
    return converter.convertRecords(
        recordNames, converted.parallelStream().map(DebeziumChange::buildRecord).toList());
  }

  @Override
  public List<@Nullable String[]> normalizeRows(List<DebeziumChange> upserts) {
    try (VectorSchemaRoot batch = convertChanges(upserts)) {
      return StoredRows.formatRows(table, batch);
    }
  }

  @Override
  public @Nullable String @Nullable [] readDeletedRow(DebeziumChange change) {
    return change.position() == null
        ? null
        : Objects.requireNonNull(positionRegistry).readDeletedRow(change.position().event());
  }

  @Override
  public List<@Nullable String @Nullable []> lookUpRows(List<DebeziumChange> requests) {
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

  private void truncateTable(DebeziumEvent event, @Nullable ImportPosition position) {
    commitChanges();
    commits.awaitCommits();
    try (TableScanner scanner =
        table.openScanner(ScanRequest.ALL_ROWS.withColumns(table.getPrimaryKey()))) {
      VectorSchemaRoot keys = scanner.readBatch();
      // Read after the scan has begun, the registration covers every row of its snapshot.
      if (keys != null) {
        sourceRegistry.checkTruncate(event);
      }
      unconfirmedValues.removeAllValues();
      snapshotRows.clearRows();
      // The position comes first, since a truncate at the table's position is applied again.
      if (position != null) {
        commitBatch(List.of(), commits.getSubmittedEnd(), position);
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
