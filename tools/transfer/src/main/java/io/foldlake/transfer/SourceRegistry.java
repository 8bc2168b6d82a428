package io.foldlake.transfer;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.Table;
import io.foldlake.client.WriterDescription;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.List;
import java.util.Set;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Records in a table whether its change events came from one source table or several, across
 * imports. The record is a writer's source position, so it is atomic with a source's first rows.
 */
final class SourceRegistry {
  private static final String WRITER_ID = "debezium-import";
  private static final String SEVERAL_SOURCES = "several source tables";

  /** Begins the position of a source whose first rows found the table empty. */
  private static final String SOLE_SOURCE_PREFIX = "only ";

  private final Table table;
  private final ImportCommits commits;
  private final boolean truncatesUnknownRows;
  private WriterDescription registration;

  SourceRegistry(Table table, ImportCommits commits, boolean truncatesUnknownRows) {
    this.truncatesUnknownRows = truncatesUnknownRows;
    this.table = table;
    this.commits = commits;
    registration = table.describeWriter(WRITER_ID);
  }

  /** Commits a batch that has upserts of {@code sourceTables}, and ends at line {@code end}. */
  void commitBatch(VectorSchemaRoot batch, long end, Set<String> sourceTables) {
    for (String position; (position = findNewPosition(sourceTables)) != null; ) {
      long sequence = registration.sequence() + 1;
      try {
        commits.commitThrough(table.openWriter(WRITER_ID, sequence), batch, end, position);
        registration = new WriterDescription(sequence, commits.getSnapshotId(), position);
        return;
      } catch (FoldlakeException e) {
        if (e.getCode() != ErrorCode.SEQUENCE_REUSED) {
          throw e;
        }
        // A concurrent import has registered its source.
        registration = table.describeWriter(WRITER_ID);
      }
    }
    commits.commitBatch(batch, end);
  }

  /** Records {@code sourceTables} ahead of rows that another writer commits. */
  void registerSources(Set<String> sourceTables, Schema schema, BufferAllocator allocator) {
    if (findNewPosition(sourceTables) != null) {
      try (VectorSchemaRoot noRows = ArrowValues.createBatch(schema, List.of(), allocator)) {
        commitBatch(noRows, commits.getSubmittedEnd(), sourceTables);
      }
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

  /**
   * Throws INVALID_ARGUMENT if the table can have rows of another source than that of the event.
   */
  void checkTruncate(DebeziumEvent event) {
    WriterDescription current = table.describeWriter(WRITER_ID);
    String stored = current.sourcePosition();
    if (stored != null && !namesSource(stored, event.sourceTable())) {
      throw FoldlakeException.invalidArgument(
          "line=%d truncates source_table=%s, but table=%s has imported rows of %s;"
              + " delete the truncated rows, and continue after that line",
          event.lineNumber(),
          event.sourceTable(),
          table.getName(),
          stored.replaceFirst("^" + SOLE_SOURCE_PREFIX, ""));
    }
    // No row precedes a registration in the first snapshot.
    boolean isSoleSource =
        stored != null && (stored.startsWith(SOLE_SOURCE_PREFIX) || current.snapshotId() == 1);
    if (!isSoleSource && !truncatesUnknownRows) {
      throw FoldlakeException.invalidArgument(
          "line=%d truncates source_table=%s, but table=%s can have rows from before its source was"
              + " recorded; if all of its rows are of that source, give --truncate-unknown-rows",
          event.lineNumber(), event.sourceTable(), table.getName());
    }
  }
}
