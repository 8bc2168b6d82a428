package io.foldlake.transfer.debezium;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.transfer.options.DebeziumOptions.DecimalMode;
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

  private static final Pattern NUMBER = Pattern.compile("-?\\d++(\\.\\d++)?([eE][+-]?\\d{1,3})?");
  private static final Pattern DOUBLE =
      Pattern.compile("-?(\\d++\\.\\d++([eE][+-]?\\d++)?|Infinity)");
  private static final Pattern DECIMAL = Pattern.compile("-?\\d++(\\.\\d++)?");
  private static final Pattern BASE64 = Pattern.compile("[\\w+/-]++={0,2}");

  /** Kafka Connect writes the bytes of a bit string in the standard alphabet. */
  private static final Pattern CONNECT_BYTES = Pattern.compile("[\\p{Alnum}+/=]++");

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
   * Returns whether {@code value}, of an event without a schema, can be a number or a bit string.
   * Debezium reads the default of no other type that lacks a placeholder.
   */
  static boolean canBeDefault(JsonNode value, ArrowType type, @Nullable DecimalMode mode) {
    return value.has("scale")
        || switch (type) {
          case ArrowType.FloatingPoint _ -> mode == null;
          case ArrowType.Decimal _ -> value.isNumber() || mode == DecimalMode.PRECISE;
          case ArrowType.Binary _ -> value.isValueNode();
          case ArrowType.Utf8 _ ->
              value.isTextual()
                  ? isBase64(value.asText()) && CONNECT_BYTES.matcher(value.asText()).matches()
                  : value.isFloatingPointNumber();
          default -> false;
        };
  }

  /** Returns whether two texts are the same value, which numbers are at any scale. */
  static boolean isSameValue(String stored, @Nullable String value) {
    return stored.equals(value)
        || (value != null
            && NUMBER.matcher(stored).matches()
            && NUMBER.matcher(value).matches()
            && new BigDecimal(stored).compareTo(new BigDecimal(value)) == 0);
  }

  /**
   * Returns whether {@code stored} can be a TOAST value for which {@code value} is sent as a
   * default, under another mode than {@code double}.
   */
  static boolean canBecomeDefault(String stored, JsonNode value, ArrowType type) {
    return switch (type) {
      case ArrowType.Binary _ -> stored.length() > MAX_INLINE_BIT_COUNT / 6;
      case ArrowType.Utf8 _ when value.isTextual() -> isLongBase64(stored);
      default -> isLongDecimal(stored);
    };
  }

  /**
   * Returns whether {@code field} can be a {@code numeric} under {@code
   * decimal.handling.mode=double}. Its stored value is rounded, and does not show its size.
   */
  static boolean canBeRoundedNumeric(
      DebeziumEvent event, String field, JsonNode value, String stored, ArrowType type) {
    JsonNode schema = event.fields().get(field);
    if (schema == null) {
      return switch (type) {
        case ArrowType.FloatingPoint _ -> true;
        case ArrowType.Decimal _ -> value.isNull() || value.isFloatingPointNumber();
        case ArrowType.Utf8 _ ->
            (value.isNull() || value.isFloatingPointNumber()) && DOUBLE.matcher(stored).matches();
        default -> false;
      };
    }
    return schema.path("type").asText().equals("double")
        && !DebeziumTypes.getSourceType(schema).equals("FLOAT8")
        && event.fields().values().stream()
            .map(other -> other.path("name").asText())
            .noneMatch(name ->
                name.equals(DebeziumTypes.CONNECT + "Decimal")
                    || name.equals(DebeziumValues.VARIABLE_SCALE_DECIMAL));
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
