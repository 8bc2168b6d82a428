package io.foldlake.integration;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * A seeded model of a PostgreSQL table with a TOAST column, and of the events for its transactions
 * and snapshots. With an odd seed, a snapshot can be read after the transaction that follows it in
 * the input.
 */
final class DebeziumHistory {
  private static final String UNAVAILABLE = "__debezium_unavailable_value";
  private static final int KEY_COUNT = 5;

  private record Row(String document, int revision) {}

  private final SplittableRandom random;
  private final Map<Integer, Row> rows = new TreeMap<>();
  private final List<String> events = new ArrayList<>();
  private int lsn = 100;
  private int previousCommitLsn;
  private int transactionId = 1;

  DebeziumHistory(int seed) {
    random = new SplittableRandom(seed);
    for (int id = 0; id < 3; id++) {
      rows.put(id, new Row("initial" + id, 0));
    }
    events.addAll(formatSnapshot(false, 0, lsn));
    while (events.size() < 30) {
      boolean hasSnapshot = previousCommitLsn != 0 && random.nextInt(4) == 0;
      boolean isIncremental = random.nextBoolean();
      boolean isReadAhead = hasSnapshot && seed % 2 == 1;
      if (hasSnapshot && !isIncremental) {
        previousCommitLsn = 0;
        lsn += 10;
      }
      if (hasSnapshot && !isReadAhead) {
        events.addAll(formatSnapshot(isIncremental, previousCommitLsn, lsn));
      }
      int startIndex = events.size();
      int startLsn = lsn;
      transactionId += 2;
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        runStatement();
      }
      if (isReadAhead) {
        events.addAll(startIndex, formatSnapshot(isIncremental, previousCommitLsn, startLsn));
      }
      lsn += 10;
      previousCommitLsn = lsn;
    }
  }

  private void runStatement() {
    lsn += 10;
    int id = random.nextInt(KEY_COUNT);
    int newId = random.nextInt(KEY_COUNT);
    int choice = random.nextInt(3);
    Row row = rows.remove(id);
    if (row != null && newId != id && !rows.containsKey(newId)) {
      rows.put(newId, row);
      addEvent('d', id, new Row("", 0));
      addEvent('c', newId, new Row(UNAVAILABLE, row.revision()));
    } else if (row == null || choice == 0) {
      Row newRow = new Row("text" + lsn, lsn);
      rows.put(id, newRow);
      addEvent(row == null ? 'c' : 'u', id, newRow);
    } else if (choice == 1) {
      rows.put(id, new Row(row.document(), lsn));
      addEvent('u', id, new Row(UNAVAILABLE, lsn));
    } else {
      addEvent('d', id, new Row("", 0));
    }
  }

  private void addEvent(char operation, int id, Row row) {
    String source = formatSource("false", transactionId, transactionId, previousCommitLsn, lsn);
    events.add(formatEvent(operation, source, id, row));
  }

  private List<String> formatSnapshot(boolean isIncremental, int commitLsn, int snapshotLsn) {
    List<String> reads = new ArrayList<>();
    rows.forEach((id, row) -> {
      String kind = isIncremental ? "incremental" : reads.isEmpty() ? "first" : "true";
      String source =
          formatSource(
              kind,
              transactionId + 1,
              isIncremental ? 0 : transactionId + 1,
              commitLsn,
              snapshotLsn);
      reads.add(formatEvent('r', source, id, row));
    });
    return reads;
  }

  private static String formatSource(
      String snapshot, int timeMillis, int transactionId, int commitLsn, int lsn) {
    return "{'connector':'postgresql','snapshot':'%s','ts_ms':%d,'txId':%s,'lsn':%s,'sequence':'[%s,\\'%d\\']'}"
        .formatted(
            snapshot,
            timeMillis,
            transactionId == 0 ? "null" : transactionId,
            transactionId == 0 ? "null" : lsn,
            commitLsn == 0 ? "null" : "\\'" + commitLsn + "\\'",
            lsn);
  }

  private static String formatEvent(char operation, String source, int id, Row row) {
    return "{'op':'%c','source':%s,'%s':{'id':%d,'document':'%s','revision':%d}}"
        .formatted(
            operation,
            source,
            operation == 'd' ? "before" : "after",
            id,
            row.document(),
            row.revision())
        .replace('\'', '"');
  }

  /** Returns the events with random redeliveries. */
  List<String> generateInput() {
    List<String> lines = new ArrayList<>();
    for (int end = 1; end <= events.size(); end++) {
      lines.add(events.get(end - 1));
      if (random.nextInt(15) == 0) {
        lines.addAll(events.subList(random.nextInt(end), end));
      }
    }
    return lines;
  }

  List<String> listRows() {
    return rows.entrySet().stream()
        .map(entry ->
            "[%d, %s, %d, null]"
                .formatted(
                    entry.getKey(), entry.getValue().document(), entry.getValue().revision()))
        .toList();
  }
}
