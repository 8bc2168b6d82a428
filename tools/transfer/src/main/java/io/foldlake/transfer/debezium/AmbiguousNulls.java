package io.foldlake.transfer.debezium;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/**
 * Debezium has no placeholder for most arrays, for geometries, vectors, bit strings and decimals,
 * and for {@code bytea} in the base64 modes. It sends such an unchanged TOAST value as null, which
 * Kafka Connect can replace with the column's default. The stored value tells whether that reading
 * is possible: PostgreSQL can move any value above 24 bytes out of its row, depending on settings
 * and columns that the events do not show.
 */
final class AmbiguousNulls {
  /** A {@code numeric} above 24 bytes has at least nine groups of up to four digits. */
  private static final int MIN_DIGIT_COUNT = 30;

  /** The base64 length of the 21 bytes that exceed 24 with their header. */
  private static final int MIN_BASE64_LENGTH = 28;

  /** A bit string of this length has 24 bytes with its header. */
  private static final int MAX_INLINE_BIT_COUNT = 128;

  /** A long {@code numeric} that is rounded to a double nearly always needs this many digits. */
  private static final int MIN_ROUNDED_DIGIT_COUNT = 13;

  /** The base64 length of an unscaled decimal of {@link #MIN_DIGIT_COUNT} digits. */
  private static final int MIN_DECIMAL_BASE64_LENGTH = 20;

  private static final Pattern DECIMAL = Pattern.compile("-?\\d++(\\.\\d++)?");
  private static final Pattern BASE64 = Pattern.compile("[\\w+/-]++={0,2}");

  /** Digests and UUIDs use a part of base64's alphabet that encoded bytes do not keep to. */
  private static final Pattern HEXADECIMAL =
      Pattern.compile("(?=\\D*+\\d)([\\da-f-]++|[\\dA-F-]++)");

  /** How the JSON of an array, a geometry and a sparse vector starts. */
  private static final List<String> JSON_PREFIXES = List.of("[", "{\"wkb\":", "{\"dimensions\":");

  private AmbiguousNulls() {}

  /** Returns whether {@code value} is what Debezium sends for a value that it does not have. */
  static boolean canBeAbsent(JsonNode value, @Nullable JsonNode schema) {
    return value.isNull()
        || value.isMissingNode()
        || (schema != null && value.equals(schema.get("default")));
  }

  /**
   * Returns whether {@code value}, of an event without a schema, is a base64 decimal, or a short
   * number or bit string, as a default is. Debezium reads the default of no other type that lacks a
   * placeholder.
   */
  static boolean canBeDefault(JsonNode value, ArrowType type) {
    return switch (type) {
      case ArrowType.FloatingPoint _ -> !isRoundedDouble(value.asText());
      case ArrowType.Decimal _ when value.isValueNode() ->
          isShort(value) || !DECIMAL.matcher(value.asText()).matches();
      case ArrowType.Binary _ when value.isValueNode() -> isShort(value);
      case ArrowType.Utf8 _ when value.isTextual() -> isShort(value) && isBase64(value.asText());
      default -> value.has("scale");
    };
  }

  private static boolean isShort(JsonNode value) {
    return value.asText().length() < MIN_DECIMAL_BASE64_LENGTH;
  }

  /** Returns whether two texts are the same value, which decimals are at any scale. */
  static boolean isSameValue(String stored, @Nullable String value) {
    return stored.equals(value)
        || (value != null
            && isLongDecimal(stored)
            && DECIMAL.matcher(value).matches()
            && new BigDecimal(stored).compareTo(new BigDecimal(value)) == 0);
  }

  /**
   * Returns whether {@code stored} can be a TOAST value for which {@code value} is sent as a
   * default.
   */
  static boolean canBecomeDefault(String stored, JsonNode value, ArrowType type) {
    return switch (type) {
      case ArrowType.FloatingPoint _ -> isRoundedDouble(stored);
      case ArrowType.Binary _ -> stored.length() > MAX_INLINE_BIT_COUNT / 6;
      case ArrowType.Utf8 _ when value.isTextual() -> isLongBase64(stored);
      default -> isLongDecimal(stored);
    };
  }

  /** Returns whether the event's schema leaves open that a double {@code field} is a numeric. */
  static boolean canBeNumeric(DebeziumEvent event, String field) {
    JsonNode schema = event.fields().get(field);
    return schema == null
        || (schema.path("type").asText().equals("double")
            && !DebeziumTypes.getSourceType(schema).equals("FLOAT8")
            && event.fields().values().stream()
                .map(other -> other.path("name").asText())
                .noneMatch(name ->
                    name.equals(DebeziumTypes.CONNECT + "Decimal")
                        || name.equals(DebeziumValues.VARIABLE_SCALE_DECIMAL)));
  }

  private static boolean isRoundedDouble(String text) {
    return text.endsWith("Infinity")
        || text.chars().filter(Character::isDigit).count() >= MIN_ROUNDED_DIGIT_COUNT;
  }

  /** Returns whether {@code stored} can be a TOAST value of a type without a placeholder. */
  static boolean canLackPlaceholder(String stored, @Nullable JsonNode schema, ArrowType type) {
    if (stored.equals("[]") || stored.equals("{}")) {
      return false;
    }
    if (schema == null) {
      return switch (type) {
        case ArrowType.Decimal _ -> isLongDecimal(stored);
        case ArrowType.Utf8 _ ->
            JSON_PREFIXES.stream().anyMatch(stored::startsWith)
                || isLongDecimal(stored)
                || isLongBase64(stored);
        default -> type.isComplex() || type instanceof ArrowType.Binary;
      };
    }
    String name = schema.path("name").asText();
    return switch (name) {
      case DebeziumTypes.CONNECT + "Decimal", DebeziumValues.VARIABLE_SCALE_DECIMAL ->
          isLongDecimal(stored);
      case "io.debezium.data.Bits" ->
          schema.at("/parameters/length").asInt(Integer.MAX_VALUE) > MAX_INLINE_BIT_COUNT;
      case "io.debezium.data.geometry.Point" -> false;
      default ->
          switch (schema.path("type").asText()) {
            case "array", "map", "struct" -> !name.startsWith(DebeziumTypes.TIME);
            case "string" -> name.isEmpty() && isLongBase64(stored);
            default -> false;
          };
    };
  }

  private static boolean isLongDecimal(String text) {
    return text.length() >= MIN_DIGIT_COUNT
        && DECIMAL.matcher(text).matches()
        && new BigDecimal(text).stripTrailingZeros().precision() >= MIN_DIGIT_COUNT;
  }

  private static boolean isLongBase64(String text) {
    return text.length() >= MIN_BASE64_LENGTH
        && isBase64(text)
        && !HEXADECIMAL.matcher(text).matches();
  }

  private static boolean isBase64(String text) {
    return text.length() % 4 == 0 && BASE64.matcher(text).matches();
  }
}
