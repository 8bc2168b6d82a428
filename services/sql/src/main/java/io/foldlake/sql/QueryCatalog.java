package io.foldlake.sql;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.TableState;
import io.foldlake.format.TableSchema;
import io.foldlake.runtime.ClockSteps;
import io.foldlake.server.api.SnapshotReader;
import io.foldlake.server.api.TableCatalog;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Snapshot;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The tables as one query sees them. The head of each is read once, so that all references to a
 * table agree. Thread-safe.
 */
final class QueryCatalog implements AutoCloseable {
  /** A table and its head at the first reference. */
  record BoundTable(TableHandle handle, TableState state, Snapshot snapshot) {}

  private record SnapshotKey(String tableId, long snapshotId) {}

  private final TableCatalog service;
  private final ChangelogAccess changelogs;
  private final SqlCounters counters;
  private final Map<String, BoundTable> tables = new HashMap<>();
  private final Map<SnapshotKey, SnapshotReader> readers = new HashMap<>();
  private final Set<String> referencedTableNames = ConcurrentHashMap.newKeySet();
  private boolean isClosed;

  QueryCatalog(TableCatalog service, ChangelogAccess changelogs, SqlCounters counters) {
    this.service = service;
    this.changelogs = changelogs;
    this.counters = counters;
  }

  SqlCounters getCounters() {
    return counters;
  }

  List<String> getReferencedTableNames() {
    return List.copyOf(referencedTableNames);
  }

  /** Returns the table of that name, or else the only one whose name differs in case alone. */
  synchronized BoundTable resolveTable(String name) {
    BoundTable table = tables.get(name);
    if (table == null) {
      TableHandle handle = openTable(name);
      table =
          tables.computeIfAbsent(
              handle.getTableName(),
              _ -> {
                TableHandle.TableHead head = handle.readHead();
                return new BoundTable(handle, head.state(), head.snapshot());
              });
      tables.put(name, table);
    }
    return table;
  }

  private TableHandle openTable(String name) {
    try {
      return service.openTable(name, null);
    } catch (FoldlakeException e) {
      if (e.getCode() != ErrorCode.TABLE_NOT_FOUND && e.getCode() != ErrorCode.PERMISSION_DENIED) {
        throw e;
      }
      List<String> names =
          service.listTables().stream()
              .map(TableState::tableName)
              .filter(name::equalsIgnoreCase)
              .toList();
      if (names.size() != 1) {
        throw e;
      }
      return service.openTable(names.getFirst(), null);
    }
  }

  /** Returns a reader that keeps its snapshot from expiring until the query ends. */
  synchronized SnapshotReader openSnapshot(TableHandle table, long snapshotId) {
    if (isClosed) {
      throw new IllegalStateException("the query has ended, so nothing would release the snapshot");
    }
    return readers.computeIfAbsent(
        new SnapshotKey(table.getTableId(), snapshotId), _ -> table.openSnapshot(snapshotId));
  }

  /**
   * Returns the rows of a function call.
   *
   * @param isSchemaOnly whether the rows are not read, so that a position can be unknown
   */
  RowSource createSource(
      TableFunction function, List<@Nullable Object> arguments, boolean isSchemaOnly) {
    if (function == TableFunction.TABLES) {
      return SystemTable.listTables(service.listTables(), service.getClockSteps());
    }
    // NAME/TABLE_ID gives the table id of a position. A table name has no slash.
    String[] nameAndId = ((String) getArgument(function, arguments, 0)).split("/", 2);
    String tableName = nameAndId[0];
    String tableId = nameAndId.length > 1 ? nameAndId[1] : null;
    referencedTableNames.add(tableName);
    if (isSchemaOnly && function == TableFunction.READ_TABLE) {
      // The head is not needed, which saves a round trip to the coordinator.
      TableHandle handle = openTable(tableName);
      return new SnapshotSource(this, handle, handle.getDefinition(), 0, 0);
    }
    BoundTable table = resolveTable(tableName);
    TableState state = table.state();
    long latestId = state.headSnapshotId();
    if (tableId != null && !tableId.equals(state.tableId())) {
      throw new FoldlakeException(
          ErrorCode.TABLE_NOT_FOUND,
          "table=%s has table_id=%s, not table_id=%s"
              .formatted(tableName, state.tableId(), tableId));
    }
    return switch (function) {
      case SNAPSHOTS -> SystemTable.listSnapshots(table.handle(), state);
      case FILES -> SystemTable.listFiles(state.tableId(), table.snapshot());
      case CONSUMERS -> SystemTable.listConsumers(state, table.handle().getClockSteps());
      case TAGS -> SystemTable.listTags(state);
      case CHANGES ->
          isSchemaOnly
              ? new ChangesSource(
                  changelogs,
                  table.handle(),
                  getSchemaAt(table, (Long) Objects.requireNonNullElse(arguments.get(2), latestId)),
                  latestId,
                  latestId)
              : createChangesSource(
                  table,
                  tableId,
                  (Long) getArgument(function, arguments, 1),
                  (Long) Objects.requireNonNullElse(arguments.get(2), latestId));
      default -> {
        long snapshotId =
            function == TableFunction.READ_TABLE || (isSchemaOnly && arguments.get(1) == null)
                ? latestId
                : findSnapshotId(table, function, getArgument(function, arguments, 1));
        Snapshot snapshot =
            snapshotId == latestId
                ? table.snapshot()
                : openSnapshot(table.handle(), snapshotId).getSnapshot();
        yield new SnapshotSource(
            this,
            table.handle(),
            snapshot.getDefinition(),
            snapshotId,
            snapshot.getBuckets().stream().mapToLong(BucketState::liveRowCount).sum());
      }
    };
  }

  private static TableSchema getSchemaAt(BoundTable table, long snapshotId) {
    return table.snapshot().getDefinition().revertColumnsTo(snapshotId).schema();
  }

  private static Object getArgument(
      TableFunction function, List<@Nullable Object> arguments, int index) {
    Object argument = arguments.get(index);
    if (argument == null) {
      throw FoldlakeException.invalidArgument(
          "argument=%d of function=%s is null%s",
          index + 1,
          function.getSqlName(),
          index == 0 ? "; a table name cannot be a parameter" : "");
    }
    return argument;
  }

  private static long findSnapshotId(BoundTable table, TableFunction function, Object position) {
    if (function == TableFunction.AT_SNAPSHOT) {
      return (Long) position;
    }
    if (function == TableFunction.AT_TIME) {
      return findSnapshotAt(table, Math.floorDiv((Long) position, 1000));
    }
    Long snapshotId = table.state().tags().get((String) position);
    if (snapshotId == null) {
      throw new FoldlakeException(
          ErrorCode.SNAPSHOT_NOT_FOUND,
          "table=%s has no tag=%s".formatted(table.state().tableName(), position));
    }
    return snapshotId;
  }

  /** Returns the last snapshot that was committed at or before a time. */
  private static long findSnapshotAt(BoundTable table, long timeMillis) {
    long lowId = table.state().snapshotFloor();
    ClockSteps steps = table.handle().getClockSteps();
    long earliestMillis = steps.convertToWallTime(table.handle().getTimestampMillis(lowId));
    if (timeMillis < earliestMillis) {
      throw new FoldlakeException(
          lowId == 0 ? ErrorCode.SNAPSHOT_NOT_FOUND : ErrorCode.SNAPSHOT_EXPIRED,
          "table=%s time=%s is before earliest_snapshot_id=%d of time=%s"
              .formatted(
                  table.state().tableName(),
                  Instant.ofEpochMilli(timeMillis),
                  lowId,
                  Instant.ofEpochMilli(earliestMillis)));
    }
    for (long highId = table.state().headSnapshotId(); lowId < highId; ) {
      long middleId = (lowId + highId + 1) >>> 1;
      if (steps.convertToWallTime(table.handle().getTimestampMillis(middleId)) <= timeMillis) {
        lowId = middleId;
      } else {
        highId = middleId - 1;
      }
    }
    return lowId;
  }

  private RowSource createChangesSource(
      BoundTable table, @Nullable String tableId, long afterSnapshotId, long endSnapshotId) {
    table.state().checkPosition(tableId, afterSnapshotId);
    table.state().checkChangelogRange(afterSnapshotId, Math.max(afterSnapshotId, endSnapshotId));
    if (endSnapshotId < afterSnapshotId) {
      throw FoldlakeException.invalidArgument(
          "end_snapshot_id=%d is before after_snapshot_id=%d", endSnapshotId, afterSnapshotId);
    }
    return new ChangesSource(
        changelogs,
        table.handle(),
        getSchemaAt(table, endSnapshotId),
        afterSnapshotId,
        endSnapshotId);
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    readers.values().forEach(SnapshotReader::close);
  }
}
