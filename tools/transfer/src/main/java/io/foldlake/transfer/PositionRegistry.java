package io.foldlake.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.foldlake.client.Table;
import io.foldlake.client.WriterDescription;
import io.foldlake.common.FoldlakeException;
import io.foldlake.transfer.ImportPosition.Kind;
import java.util.UUID;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/**
 * Records in a table how far it has applied a source's events. The record is a writer's source
 * position, so it is atomic with the rows.
 */
final class PositionRegistry {
  private final Table table;
  private final String writerId;
  private final long initialSnapshotId;
  private final @Nullable ImportPosition initialPosition;
  private long sequence;

  /** Includes the events that are not committed yet. */
  private @Nullable ImportPosition position;

  /** {@code source} names the imported source tables. */
  PositionRegistry(Table table, String source) {
    this.table = table;
    writerId = "debezium-" + UUID.nameUUIDFromBytes(source.getBytes(UTF_8));
    WriterDescription writer = table.describeWriter(writerId);
    sequence = writer.sequence();
    initialSnapshotId = writer.snapshotId();
    initialPosition =
        writer.sourcePosition() == null ? null : parsePosition(writer.sourcePosition());
    position = initialPosition;
  }

  private static ImportPosition parsePosition(String text) {
    String cause = "its version is not " + ImportPosition.VERSION;
    try {
      ImportPosition parsed = JsonLinesSource.MAPPER.readValue(text, ImportPosition.class);
      if (parsed.version() == ImportPosition.VERSION) {
        return parsed;
      }
    } catch (JsonProcessingException e) {
      cause = e.getOriginalMessage();
    }
    throw FoldlakeException.invalidArgument("source_position=%s cannot be read: %s", text, cause);
  }

  @Nullable ImportPosition getPosition() {
    return position;
  }

  /** Returns whether the last event is the first half of a key change at {@code event}. */
  boolean endsWithDelete(@Nullable EventPosition event) {
    return isDeleteAt(position, event);
  }

  private static boolean isDeleteAt(@Nullable ImportPosition last, @Nullable EventPosition event) {
    return last != null && event != null && last.kind() == Kind.DELETE && last.isAt(event);
  }

  /**
   * Returns the row that an earlier import deleted for the key change at {@code event}, or null.
   */
  @Nullable String @Nullable [] readDeletedRow(EventPosition event) {
    return isDeleteAt(initialPosition, event)
        ? StoredRows.readDeletedRow(table, initialSnapshotId)
        : null;
  }

  /** Returns the position after an applied event, or null if the event does not change it. */
  @Nullable ImportPosition advancePosition(
      EventPosition event, char operation, Kind kind, boolean movesValues) {
    ImportPosition last = position;
    // A transaction that was open during a snapshot has lower LSNs than the snapshot's events.
    if (last != null
        && (!last.hasDatabase(event)
            || (operation == 'r' && event.timeMillis() < last.maxTimeMillis()))) {
      return null;
    }
    position =
        new ImportPosition(
            ImportPosition.VERSION,
            event,
            kind,
            last == null ? event.timeMillis() : Math.max(last.maxTimeMillis(), event.timeMillis()),
            movesValues || (last != null && last.hasMovedValues()));
    return position;
  }

  /**
   * Commits a batch that ends at line {@code end}. Throws SEQUENCE_REUSED if another import has
   * committed since this one read the position.
   */
  void commitBatch(
      ImportCommits commits, VectorSchemaRoot batch, long end, ImportPosition endPosition) {
    commits.commitThrough(
        table.openWriter(writerId, ++sequence),
        batch,
        end,
        JsonLinesSource.MAPPER.valueToTree(endPosition).toString());
  }
}
