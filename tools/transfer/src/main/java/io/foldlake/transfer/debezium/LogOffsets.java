package io.foldlake.transfer.debezium;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** Encodes the log offset of an event without PostgreSQL's {@code sequence} as ordered text. */
final class LogOffsets {
  /** Bounds the size of the stored position. Debezium's connectors send shorter offsets. */
  static final int MAX_LENGTH = 64;

  /** The length of a second stored offset. It holds all of MySQL's. */
  static final int PREFIX_LENGTH = 28;

  /** The fields of MySQL, SQL Server, Db2, Oracle and PostgreSQL, most significant first. */
  private static final List<String> FIELD_NAMES =
      List.of(
          "file",
          "pos",
          "row",
          "commit_lsn",
          "change_lsn",
          "event_serial_no",
          "commit_scn",
          "scn",
          "rs_id",
          "ssn",
          "lsn");

  private LogOffsets() {}

  /** Returns the start of an encoded offset. A greater prefix implies a greater offset. */
  static String truncateOffset(String offset) {
    return offset.substring(0, Math.min(offset.length(), PREFIX_LENGTH));
  }

  /** Returns the empty string for a row of a snapshot, and for an event without an offset. */
  static String encodeOffset(DebeziumEvent event) {
    if (event.operation() == 'r') {
      return "";
    }
    StringBuilder offset = new StringBuilder();
    for (String name : FIELD_NAMES) {
      JsonNode value = event.source().get(name);
      if (value != null) {
        String text = value.asText("");
        String digits = name.equals("file") ? text.substring(text.lastIndexOf('.') + 1) : text;
        // The length prefix orders decimal numbers.
        offset.append(Integer.toString(digits.length(), Character.MAX_RADIX)).append(digits);
      }
    }
    return offset.length() <= MAX_LENGTH ? offset.toString() : "";
  }
}
