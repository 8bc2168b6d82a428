package io.foldlake.transfer;

import io.foldlake.client.Table;
import java.math.BigInteger;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/**
 * Records in a table the last key change that took unavailable values from its old key. When events
 * up to that one are repeated, another row can have the old key. The record is a writer's source
 * position, so it is atomic with the key change.
 */
final class KeyChangeRegistry {
  private static final String WRITER_ID = "debezium-key-changes";

  /** PostgreSQL's LSN of the previous commit and that of the event, which together only rise. */
  private static final Pattern SEQUENCE =
      Pattern.compile("\\[(?:null|\"(\\d{1,20})\"),\\s*\"(\\d{1,20})\"]");

  private final Table table;
  private final @Nullable String initialPosition;
  private @Nullable String uncommittedPosition;

  KeyChangeRegistry(Table table) {
    this.table = table;
    initialPosition = table.describeWriter(WRITER_ID).sourcePosition();
  }

  /** Returns whether a key change that an earlier import applied can be, or follow, the event. */
  boolean canBeReplayed(DebeziumEvent event) {
    if (initialPosition == null) {
      return false;
    }
    String position = formatPosition(event);
    return event.operation() == 'r'
        || (position != null
            && initialPosition.startsWith(formatDatabase(event))
            && position.compareTo(initialPosition) <= 0);
  }

  void recordKeyChange(DebeziumEvent event) {
    String position = formatPosition(event);
    if (position != null && !canBeReplayed(event)) {
      uncommittedPosition = position;
    }
  }

  boolean hasUncommittedPosition() {
    return uncommittedPosition != null;
  }

  /** Commits a batch that has the recorded key changes, and ends at line {@code end}. */
  void commitBatch(ImportCommits commits, VectorSchemaRoot batch, long end) {
    commits.commitThrough(
        table.openWriter(WRITER_ID), batch, end, Objects.requireNonNull(uncommittedPosition));
    uncommittedPosition = null;
  }

  /** Returns a text that sorts in the order of one database's events, or null without an order. */
  private static @Nullable String formatPosition(DebeziumEvent event) {
    Matcher sequence = SEQUENCE.matcher(event.source().path("sequence").asText());
    if (!sequence.matches()) {
      return null;
    }
    BigInteger lsn = new BigInteger(sequence.group(2));
    BigInteger commitLsn = sequence.group(1) == null ? lsn : new BigInteger(sequence.group(1));
    return "%s%016x:%016x".formatted(formatDatabase(event), commitLsn, lsn);
  }

  private static String formatDatabase(DebeziumEvent event) {
    return event.source().path("name").asText() + "." + event.source().path("db").asText() + " ";
  }
}
