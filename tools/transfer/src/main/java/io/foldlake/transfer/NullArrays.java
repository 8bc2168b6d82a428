package io.foldlake.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.transfer.DebeziumOptions.NullArrayAction;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Debezium has a placeholder for few types of PostgreSQL's arrays. It sends an unchanged TOAST
 * value of any other as null, so such a null has two readings if the stored array is large.
 */
final class NullArrays {
  /** Stands for such a null until the stored row is known. No source has this text. */
  static final String MARKER = UUID.randomUUID().toString();

  /** PostgreSQL moves the largest values out of a row until it has at most about this size. */
  private static final int TOAST_TARGET_BYTES = 2000;

  private static final int COLUMN_OVERHEAD_BYTES = 32;
  private static final Set<String> ELEMENT_TYPES_WITH_PLACEHOLDER =
      Set.of("int32", "int64", "io.debezium.data.Uuid", "io.debezium.data.Json");

  private NullArrays() {}

  /** Returns whether a null in {@code field} of the event's new row can be an unchanged array. */
  static boolean canBeUnchanged(DebeziumEvent event, String field) {
    if (!event.source().path("connector").asText().equals("postgresql")
        || event.before().hasNonNull(field)) {
      return false;
    }
    JsonNode schema = event.fields().get(field);
    return schema == null
        || (schema.has("items")
            && !ELEMENT_TYPES_WITH_PLACEHOLDER.contains(
                schema.at("/items/name").asText(schema.at("/items/type").asText())));
  }

  /** Returns whether a {@link #MARKER} stands for the stored value. Throws INVALID_ARGUMENT. */
  static boolean isUnchanged(
      @Nullable String[] storedRow,
      int columnIndex,
      @Nullable NullArrayAction action,
      String location) {
    String stored = storedRow[columnIndex];
    if (stored == null || !stored.startsWith("[") || action == NullArrayAction.STORE) {
      return false;
    }
    // An element has up to twice the bytes of its text, as a double has for "1.0,". The array was
    // moved out only after all larger values, whatever the other columns held at that time.
    long rowBytes = storedRow.length * (2L * stored.length() + COLUMN_OVERHEAD_BYTES);
    if (rowBytes <= TOAST_TARGET_BYTES) {
      return false;
    }
    if (action == null) {
      throw FoldlakeException.invalidArgument(
          "%s is null, which Debezium also sends for a large array that is unchanged; give the source"
              + " table REPLICA IDENTITY FULL, and earlier events --null-arrays ignore or store",
          location);
    }
    return true;
  }
}
