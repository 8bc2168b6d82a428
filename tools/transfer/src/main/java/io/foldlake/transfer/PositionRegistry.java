package io.foldlake.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.foldlake.client.Table;
import io.foldlake.client.WriterDescription;
import io.foldlake.common.FoldlakeException;
import io.foldlake.transfer.ImportPosition.Kind;
import io.foldlake.transfer.ImportPosition.Order;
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
    String cause = "its version is not 1 or " + ImportPosition.VERSION;
    try {
      ImportPosition parsed = JsonLinesSource.MAPPER.readValue(text, ImportPosition.class);
      if (parsed.version() == 1 || parsed.version() == ImportPosition.VERSION) {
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

  /** Returns whether an insert at {@code event} is the second half of a key change. */
  boolean isKeyChangeAt(@Nullable EventPosition event) {
    return position != null
        && event != null
        && position.kind() != Kind.INSERT
        && position.isAt(event);
  }

  /**
   * Returns the row that an earlier import deleted for the key change at {@code event}, or null.
   */
  @Nullable String @Nullable [] readDeletedRow(EventPosition event) {
    return initialPosition != null
            && initialPosition.kind() == Kind.DELETE
            && initialPosition.isAt(event)
        ? StoredRows.readDeletedRow(table, initialSnapshotId)
        : null;
  }

  /** Returns the position after a streamed event, or null if the event does not change it. */
  @Nullable ImportPosition advancePosition(EventPosition event, Kind kind, boolean movesValues) {
    ImportPosition last = position != null ? position : createInitialPosition(event);
    if (!last.hasDatabase(event)) {
      return null;
    }
    EventPosition next = event.withPreviousCommitLsn(computeTransactionBound(last, event));
    position =
        new ImportPosition(
            ImportPosition.VERSION,
            next,
            kind,
            Math.max(last.maxTimeMillis(), event.timeMillis()),
            movesValues || last.hasMovedValues(),
            last.hasSnapshot(),
            last.snapshotLsn(),
            last.followsSnapshot() || !last.isAt(event),
            movesValues || last.lastSkippedEvent() == null
                ? next.removeDatabase()
                : last.lastSkippedEvent());
    return position;
  }

  private static long computeTransactionBound(ImportPosition last, EventPosition event) {
    long bound = last.findTransactionBound();
    if (last.event().hasSameTransaction(event)) {
      return bound;
    }
    // A restarted connector has not seen the commit of the last transaction.
    return event.previousCommitLsn() == null || event.previousCommitLsn() == bound
        ? Math.max(bound, Math.max(last.event().lsn(), event.lsn())) + 1
        : event.previousCommitLsn();
  }

  /** Returns the position after a snapshot's row, or null if the stored one must remain. */
  @Nullable ImportPosition recordRead(DebeziumEvent read, EventPosition event) {
    ImportPosition last = position != null ? position : createInitialPosition(event);
    if (!last.hasDatabase(event)) {
      return null;
    }
    Order order = last.findLogOrder(event);
    boolean canSplitKeyChange = last.kind() == Kind.DELETE && order == Order.EQUAL;
    // A new row at an earlier LSN starts another stream, as from a rebuilt source. So does a
    // snapshot that --reapply-events repeats.
    boolean isFull = read.isFullSnapshotRead();
    ImportPosition start =
        order == Order.EARLIER
                || (isFull && (order == Order.UNKNOWN || last.includesSnapshot(event)))
            ? createInitialPosition(event)
            : last;
    // A full snapshot at a later LSN is not older than the last update.
    boolean keepsKind =
        canSplitKeyChange
            || start.kind() == Kind.INSERT
            || (start.kind() == Kind.UPDATE && isFull && order == Order.LATER);
    boolean hasFirstRow = last.event().lsn() != 0 || read.isFirstSnapshotRead();
    position =
        new ImportPosition(
            ImportPosition.VERSION,
            start.event(),
            keepsKind ? start.kind() : Kind.READ,
            Math.max(last.maxTimeMillis(), event.timeMillis()),
            last.hasMovedValues(),
            last.hasSnapshot() || (isFull && hasFirstRow),
            isFull ? event.lsn() : start.snapshotLsn(),
            !isFull && start.followsSnapshot(),
            null);
    // The writer's last snapshot must remain the one that has the deleted row.
    return canSplitKeyChange ? null : position;
  }

  /** Returns the position before every streamed event of the database of {@code event}. */
  private static ImportPosition createInitialPosition(EventPosition event) {
    EventPosition start = new EventPosition(event.database(), null, 0, 0, 0);
    return new ImportPosition(
        ImportPosition.VERSION, start, Kind.INSERT, 0, false, false, 0, false, null);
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
