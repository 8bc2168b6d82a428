package io.foldlake.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Debezium has a placeholder for few types of PostgreSQL's arrays. It sends an unchanged TOAST
 * value of any other as null, so such a null has two readings if the table has an array.
 */
final class NullArrays {
  /** Stands for such a null until the stored row is known. No source has this text. */
  static final String MARKER = UUID.randomUUID().toString();

  private static final Set<String> ELEMENT_TYPES_WITH_PLACEHOLDER =
      Set.of("int32", "int64", "io.debezium.data.Uuid", "io.debezium.data.Json");

  private NullArrays() {}

  /** Returns whether a null in {@code field} of the event's new row can be an unchanged array. */
  static boolean canBeUnchanged(DebeziumEvent event, String field) {
    if (!event.source().path("connector").asText().equals("postgresql")) {
      return false;
    }
    JsonNode schema = event.fields().get(field);
    return schema == null
        || (schema.has("items")
            && !ELEMENT_TYPES_WITH_PLACEHOLDER.contains(
                schema.at("/items/name").asText(schema.at("/items/type").asText())));
  }

  /**
   * Returns whether PostgreSQL can have stored this value outside its row. That is possible for any
   * array with an element: it depends on settings and columns that the events do not show.
   */
  static boolean canBeOutsideRow(@Nullable String stored) {
    return stored != null && stored.startsWith("[") && stored.endsWith("]") && !stored.equals("[]");
  }
}
