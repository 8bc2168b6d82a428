package io.foldlake.transfer.debezium;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The position of an event in the log of a PostgreSQL database.
 *
 * @param previousCommitLsn null in the first transaction after a start of the connector
 * @param timeMillis the time of the commit or of the snapshot, which does not order events
 */
record EventPosition(
    String database,
    @Nullable Long previousCommitLsn,
    long lsn,
    long transactionId,
    long timeMillis) {
  private static final Pattern SEQUENCE =
      Pattern.compile("\\[(?:null|\"(\\d{1,18})\"),\\s*\"(\\d{1,18})\"]");

  /** Returns null for an event without PostgreSQL's {@code sequence}. */
  static @Nullable EventPosition parsePosition(DebeziumEvent event) {
    JsonNode source = event.source();
    Matcher sequence = SEQUENCE.matcher(source.path("sequence").asText());
    if (!sequence.matches()) {
      return null;
    }
    String commitLsn = sequence.group(1);
    return new EventPosition(
        source.path("name").asText() + "." + source.path("db").asText(),
        commitLsn == null ? null : Long.valueOf(commitLsn),
        Long.parseLong(sequence.group(2)),
        source.path("txId").asLong(),
        source.path("ts_ms").asLong());
  }
}
