package io.foldlake.integration;

import io.foldlake.transfer.options.DebeziumOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A model of a PostgreSQL table with a TOAST column, and of Debezium's events for it. */
final class DebeziumSource {
  private static final int KEY_COUNT = 4;

  /** {@code weights} is an array, whose type has no placeholder. */
  private record Row(String document, int revision, String weights) {}

  final List<String> events = new ArrayList<>();
  private final Map<Integer, Row> rows = new TreeMap<>();
  private final boolean hasFullIdentity;
  private int lsn = 100;
  private int previousCommitLsn;
  private int transactionId = 1;
  private boolean isTransactionOpen;

  DebeziumSource(boolean hasFullIdentity) {
    this.hasFullIdentity = hasFullIdentity;
  }

  private static String formatRow(int id, @Nullable Row row) {
    return row == null
        ? "null"
        : "{'id':%d,'document':'%s','revision':%d,'weights':%s}"
            .formatted(id, row.document(), row.revision(), row.weights());
  }

  private void addEvent(
      char operation, String snapshot, int id, @Nullable Row before, @Nullable Row after) {
    events.add(
        ("{'op':'%c','source':{'connector':'postgresql','snapshot':'%s','ts_ms':%d,'txId':%3$d,'lsn':%d,"
                + "'sequence':'[%s,\\'%4$d\\']'},'before':%s,'after':%s}")
            .formatted(
                operation,
                snapshot,
                transactionId,
                lsn,
                previousCommitLsn == 0 ? "null" : "\\'" + previousCommitLsn + "\\'",
                formatRow(id, before),
                formatRow(id, after))
            .replace('\'', '"'));
  }

  void runInOneTransaction(Runnable statements) {
    isTransactionOpen = true;
    statements.run();
    isTransactionOpen = false;
    commitTransaction();
  }

  private void commitTransaction() {
    if (isTransactionOpen) {
      lsn += 10;
      return;
    }

    previousCommitLsn = lsn + 5;
    lsn += 10;
    transactionId++;
  }

  private Row addDelete(int id) {
    Row row = Objects.requireNonNull(rows.remove(id));
    addEvent('d', "false", id, hasFullIdentity ? row : new Row("", 0, "null"), null);
    return row;
  }

  void insertRows(int... ids) {
    for (int id : ids) {
      insertRow(id, "text" + lsn, "null");
    }
  }

  void insertRow(int id, String document, String weights) {
    rows.put(id, new Row(document, 0, weights));
    addEvent('c', "false", id, null, rows.get(id));
    commitTransaction();
  }

  void updateRow(int id, boolean changesDocument, boolean setsWeights) {
    Row old = Objects.requireNonNull(rows.get(id));
    Row row =
        new Row(
            changesDocument ? "text" + lsn : old.document(),
            lsn,
            setsWeights ? "[" + lsn + "]" : old.weights());
    rows.put(id, row);
    String document =
        changesDocument || hasFullIdentity ? row.document() : DebeziumOptions.DEFAULT_PLACEHOLDER;
    addEvent('u', "false", id, hasFullIdentity ? old : null, new Row(document, lsn, row.weights()));
    commitTransaction();
  }

  void deleteRow(int id) {
    addDelete(id);
    commitTransaction();
  }

  /** Deletes a row while the connector has no replication slot. */
  void deleteRowWithoutEvent(int id) {
    deleteRow(id);
    events.removeLast();
  }

  /** Changes the keys in ascending order in one statement, which a deferrable key allows. */
  void changeKeys(IntUnaryOperator mapKey) {
    Map<Integer, Row> movedRows = new TreeMap<>();
    for (int id : List.copyOf(rows.keySet())) {
      int newId = mapKey.applyAsInt(id);
      if (newId != id) {
        Row row = addDelete(id);
        movedRows.put(newId, row);
        addEvent(
            'c',
            "false",
            newId,
            null,
            hasFullIdentity
                ? row
                : new Row(DebeziumOptions.DEFAULT_PLACEHOLDER, row.revision(), "null"));
        lsn += 10;
      }
    }
    rows.putAll(movedRows);
    commitTransaction();
  }

  void truncateTable() {
    rows.clear();
    addEvent('t', "false", 0, null, null);
    commitTransaction();
  }

  /** Starts the connector again with a snapshot. */
  void takeSnapshot() {
    previousCommitLsn = 0;
    takeBlockingSnapshot(_ -> true);
  }

  void takeBlockingSnapshot(IntPredicate filter) {
    List<Integer> ids = rows.keySet().stream().filter(filter::test).toList();
    for (int id : ids) {
      addEvent(
          'r',
          id == ids.getLast() ? "last" : id == ids.getFirst() ? "first" : "true",
          id,
          null,
          rows.get(id));
    }
    lsn += 10;
    transactionId++;
  }

  void readIncrementally(int id) {
    addEvent('r', "incremental", id, null, rows.get(id));
    transactionId++;
  }

  /** The connector omits these fields from the rows of some incremental snapshots. */
  void readIncrementallyWithoutPosition(int id) {
    readIncrementally(id);
    events.add(events.removeLast().replaceAll("\"(txId|lsn)\":\\d+", "\"$1\":null"));
  }

  /** Restores the database into a new server, whose LSNs start again. */
  void resetLsn() {
    lsn = 10;
    previousCommitLsn = 0;
  }

  /**
   * Keys change only under the full identity. Few documents make rows that differ only in their
   * keys.
   */
  void runRandomStatement(Random random) {
    int id = random.nextInt(KEY_COUNT);
    int choice = random.nextInt(16);
    if (!rows.containsKey(id)) {
      insertRow(id, "text" + random.nextInt(2), "null");
    } else if (choice == 0) {
      truncateTable();
    } else if (choice < 3) {
      deleteRow(id);
    } else if (choice < 6 && rows.size() > 2) {
      deleteRowWithoutEvent(id);
      takeSnapshot();
    } else if (choice == 6) {
      readIncrementally(id);
    } else if (choice < 11 && hasFullIdentity) {
      changeKeys(key -> choice % 2 == 0 ? (key + 1) % KEY_COUNT : KEY_COUNT - 1 - key);
    } else {
      updateRow(id, choice == 11, choice > 13);
    }
  }

  /** Runs several statements in a transaction, whose events can follow a snapshot of its result. */
  void runRandomTransaction(Random random) {
    int startIndex = events.size();
    int choice = random.nextInt(4);
    runInOneTransaction(() -> {
      for (int count = random.nextInt(2, 5); count > 0; count--) {
        int id = random.nextInt(KEY_COUNT);
        if (!rows.containsKey(id)) {
          insertRow(id, "text" + random.nextInt(2), "null");
        } else if (random.nextInt(3) == 0) {
          deleteRow(id);
        } else if (hasFullIdentity && choice != 0 && random.nextBoolean()) {
          changeKeys(key -> (key + 1) % KEY_COUNT);
        } else {
          updateRow(id, random.nextBoolean(), false);
        }
      }
    });
    if (choice == 0) {
      takeSnapshot();
      Collections.rotate(listEventsFrom(startIndex), rows.size());
    } else if (choice == 1) {
      rows.keySet().forEach(this::readIncrementallyWithoutPosition);
    }
  }

  List<String> listRows() {
    return rows.entrySet().stream()
        .map(entry -> {
          Row row = entry.getValue();
          return List.of(entry.getKey(), row.document(), row.revision(), row.weights()).toString();
        })
        .toList();
  }

  List<String> listEventsFrom(int index) {
    return events.subList(index, events.size());
  }
}
