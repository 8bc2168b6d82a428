package io.foldlake.transfer.debezium;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.transfer.text.JsonLinesSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Parses the JSON of Debezium's events, with or without the schema envelope. Thread-safe. */
public final class DebeziumParser {
  private static final ObjectReader JSON =
      JsonLinesSource.MAPPER.reader().with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private static final String SCHEMA_PREFIX = "{\"schema\":";
  private static final String PAYLOAD_SEPARATOR = ",\"payload\":";
  private static final int MAX_EXACT_DOUBLE_LENGTH = 15;
  private static final int MAX_CACHED_SCHEMA_COUNT = 256;
  private static final Set<String> OPERATIONS = Set.of("r", "c", "u", "d", "t");

  private final Map<String, Map<String, JsonNode>> fieldsBySchemaText = new ConcurrentHashMap<>();

  /** Returns null for an event that changes no row. Throws INVALID_ARGUMENT. */
  public @Nullable DebeziumEvent parseEvent(long lineNumber, String text) {
    try {
      return parseEnvelope(lineNumber, text.strip());
    } catch (JsonProcessingException e) {
      throw FoldlakeException.invalidArgument(
          "line=%d is not one complete JSON event: %s", lineNumber, e.getOriginalMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private @Nullable DebeziumEvent parseEnvelope(long lineNumber, String text) throws IOException {
    // The schema is most of a line and rarely changes, so it is parsed once.
    int schemaEnd = text.startsWith(SCHEMA_PREFIX) ? text.indexOf(PAYLOAD_SEPARATOR) : -1;
    String schemaText = schemaEnd < 0 ? "" : text.substring(0, schemaEnd);
    Map<String, JsonNode> fields = fieldsBySchemaText.get(schemaText);
    if (fields != null) {
      JsonNode rest = parseJson("{" + text.substring(schemaEnd + 1));
      return parsePayload(lineNumber, rest.path("payload"), fields);
    }
    JsonNode value = parseJson(text);
    if (!value.has("schema") || !value.has("payload")) {
      return parsePayload(lineNumber, value, Map.of());
    }
    fields = findRowFields(value.path("schema"));
    if (schemaEnd >= 0 && fieldsBySchemaText.size() < MAX_CACHED_SCHEMA_COUNT) {
      fieldsBySchemaText.put(schemaText, fields);
    }
    return parsePayload(lineNumber, value.path("payload"), fields);
  }

  /** Keeps every digit of a long number, which can be a decimal, and the sign of {@code -0.0}. */
  private static JsonNode parseJson(String text) throws IOException {
    try (JsonParser parser =
        new JsonParserDelegate(JSON.createParser(text)) {
          @Override
          public NumberTypeFP getNumberTypeFP() throws IOException {
            String number = getText();
            int exponentIndex = Math.max(number.indexOf('e'), number.indexOf('E'));
            // An exponent of three digits can exceed the range of a double.
            return number.length() > MAX_EXACT_DOUBLE_LENGTH
                    || (exponentIndex >= 0 && number.length() - exponentIndex > 3)
                ? NumberTypeFP.BIG_DECIMAL
                : NumberTypeFP.DOUBLE64;
          }
        }) {
      JsonNode value = JSON.readTree(parser);
      return value == null ? MissingNode.getInstance() : value;
    }
  }

  private static Map<String, JsonNode> findRowFields(JsonNode schema) {
    Map<String, JsonNode> fields = new LinkedHashMap<>();
    for (JsonNode part : schema.path("fields")) {
      if (part.path("field").asText().equals("after")) {
        part.path("fields").forEach(field -> fields.put(field.path("field").asText(), field));
      }
    }
    return fields;
  }

  /** Returns null for a tombstone, and for Debezium's events that change no row. */
  private static @Nullable DebeziumEvent parsePayload(
      long lineNumber, JsonNode payload, Map<String, JsonNode> fields) {
    String operation = payload.path("op").asText();
    if (OPERATIONS.contains(operation)) {
      String image = operation.equals("d") ? "before" : "after";
      if (!operation.equals("t") && !payload.path(image).isObject()) {
        throw FoldlakeException.invalidArgument(
            "line=%d has op=%s, but no row in field=%s", lineNumber, operation, image);
      }
      return new DebeziumEvent(
          lineNumber,
          operation.charAt(0),
          payload.path("before"),
          payload.path("after"),
          payload.path("source"),
          DebeziumEvent.getSourceTable(payload.path("source")),
          fields);
    }
    boolean isHeartbeat = payload.size() == 1 && payload.has("ts_ms");
    boolean isTransaction = payload.has("status") && payload.has("data_collections");
    boolean isSchemaChange = payload.has("source") && payload.has("tableChanges");
    if (payload.isNull()
        || payload.isMissingNode()
        || operation.equals("m")
        || isHeartbeat
        || isTransaction
        || isSchemaChange) {
      return null;
    }
    throw FoldlakeException.invalidArgument(
        "line=%d is not a Debezium change event, which has the field op with one of r, c, u, d and t;"
            + " import flattened rows with --file-format jsonl",
        lineNumber);
  }
}
