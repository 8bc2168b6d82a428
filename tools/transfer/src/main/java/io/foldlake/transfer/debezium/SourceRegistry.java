package io.foldlake.transfer.debezium;

import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import io.foldlake.client.WriterDescription;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Records in a table whether its change events came from one source table or several, across
 * imports. The record is a writer's source position, which is committed before a source's first
 * rows.
 */
final class SourceRegistry {
  private static final String WRITER_ID = "debezium-import";
  private static final String SEVERAL_SOURCES = "several source tables";

  /** Begins the position of a source whose first rows found the table empty. */
  private static final String SOLE_SOURCE_PREFIX = "only ";

  private final Table table;
  private final boolean truncatesUnknownRows;
  private WriterDescription registration;

  SourceRegistry(Table table, boolean truncatesUnknownRows) {
    this.truncatesUnknownRows = truncatesUnknownRows;
    this.table = table;
    registration = table.describeWriter(WRITER_ID);
  }

  /** Records {@code sourceTables} ahead of their rows. */
  void registerSources(Set<String> sourceTables) {
    for (String position; (position = findNewPosition(sourceTables)) != null; ) {
      try (TableWriter writer = table.openWriter(WRITER_ID, registration.sequence() + 1)) {
        writer.commitPosition(position);
      } catch (FoldlakeException e) {
        // With SEQUENCE_REUSED, a concurrent import has registered its source.
        if (e.getCode() != ErrorCode.SEQUENCE_REUSED) {
          throw e;
        }
      }
      registration = table.describeWriter(WRITER_ID);
    }
  }

  /** Returns null if the stored position covers {@code sourceTables}. */
  private @Nullable String findNewPosition(Set<String> sourceTables) {
    String stored = registration.sourcePosition();
    String position = stored;
    for (String sourceTable : sourceTables) {
      if (position == null) {
        boolean isEmpty = table.describeTable().rowCount() == 0;
        position = (isEmpty ? SOLE_SOURCE_PREFIX : "") + formatPosition(sourceTable);
      } else if (!namesSource(position, sourceTable)) {
        position = SEVERAL_SOURCES;
      }
    }
    return position == null || position.equals(stored) ? null : position;
  }

  private static String formatPosition(String sourceTable) {
    return "source_table=" + sourceTable;
  }

  private static boolean namesSource(String position, String sourceTable) {
    String own = formatPosition(sourceTable);
    return position.equals(own) || position.equals(SOLE_SOURCE_PREFIX + own);
  }

  /** Returns whether an import has written rows of another source table than that of the event. */
  boolean hasOtherSource(DebeziumEvent event) {
    String stored = table.describeWriter(WRITER_ID).sourcePosition();
    return stored != null && !namesSource(stored, event.sourceTable());
  }

  /** Returns whether the table was empty before the event's source table, and has no other one. */
  boolean isSoleSource(DebeziumEvent event) {
    WriterDescription current = table.describeWriter(WRITER_ID);
    String stored = current.sourcePosition();
    // No row precedes a registration in the first snapshot.
    return stored != null
        && namesSource(stored, event.sourceTable())
        && (stored.startsWith(SOLE_SOURCE_PREFIX) || current.snapshotId() == 1);
  }

  /**
   * Throws INVALID_ARGUMENT if the table can have rows of another source than that of the event.
   */
  void checkTruncate(DebeziumEvent event) {
    String stored = table.describeWriter(WRITER_ID).sourcePosition();
    if (stored != null && !namesSource(stored, event.sourceTable())) {
      throw FoldlakeException.invalidArgument(
          "line=%d truncates source_table=%s, but table=%s has imported rows of %s;"
              + " delete the truncated rows, and continue after that line",
          event.lineNumber(),
          event.sourceTable(),
          table.getName(),
          stored.replaceFirst("^" + SOLE_SOURCE_PREFIX, ""));
    }
    if (!isSoleSource(event) && !truncatesUnknownRows) {
      throw FoldlakeException.invalidArgument(
          "line=%d truncates source_table=%s, but table=%s can have rows from before its source was"
              + " recorded; if all of its rows are of that source, give --truncate-unknown-rows",
          event.lineNumber(), event.sourceTable(), table.getName());
    }
  }
}
