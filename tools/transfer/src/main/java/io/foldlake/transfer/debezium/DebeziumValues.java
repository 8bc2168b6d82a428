package io.foldlake.transfer.debezium;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.foldlake.transfer.options.DebeziumOptions;
import io.foldlake.transfer.options.DebeziumOptions.DecimalMode;
import io.foldlake.transfer.value.ValueParser;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.regex.Pattern;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;

/**
 * Turns Debezium's encoding of one column's values into the text that {@link ValueParser} reads.
 * Without a schema, the options give the encoding of a decimal and the unit of a timestamp.
 * Thread-safe.
 */
final class DebeziumValues {
  /** PostgreSQL's limit of the digits after the point. */
  private static final int MAX_DECIMAL_SCALE = 16_383;

  static final String VARIABLE_SCALE_DECIMAL = "io.debezium.data.VariableScaleDecimal";
  private static final Pattern DECIMAL_TEXT = Pattern.compile("-?\\d+(\\.\\d+)?");

  private final ArrowType type;
  private volatile @Nullable DecimalMode decimalMode;
  private final DebeziumTimes times;

  /** Of the element of a list, the fields of a struct, or the key and the value of a map. */
  private final SequencedMap<String, DebeziumValues> childDecoders = new LinkedHashMap<>();

  DebeziumValues(Field column, DebeziumOptions options, @Nullable TimeUnit timestampUnit) {
    type = column.getType();
    times = new DebeziumTimes(type, options.clampsInfinity(), timestampUnit);
    decimalMode = options.decimalMode();
    Field parent = type instanceof ArrowType.Map ? column.getChildren().getFirst() : column;
    for (Field child : parent.getChildren()) {
      childDecoders.put(child.getName(), new DebeziumValues(child, options, timestampUnit));
    }
  }

  /**
   * Decodes a value, whose schema is {@code field} if it has one. Throws IllegalArgumentException,
   * ArithmeticException or DateTimeException with the reason.
   */
  @Nullable String decodeValue(JsonNode value, @Nullable JsonNode field) {
    if (value.isNull()) {
      return null;
    }
    String typeName = field == null ? null : field.path("name").asText();
    if (value.isContainerNode() && !childDecoders.isEmpty()) {
      return decodePart(value, field).toString();
    }
    if (value.isContainerNode()) {
      return decodeContainer(value, field, typeName);
    }
    if (value.isTextual()) {
      return decodeText(value.asText(), field, typeName);
    }
    if (value.isIntegralNumber()
        && value.canConvertToLong()
        && value.asLong() < 0
        && field != null
        && DebeziumTypes.isUnsignedLong(field)) {
      return Long.toUnsignedString(value.asLong());
    }
    if (value.isIntegralNumber() && value.canConvertToLong() && !(type instanceof ArrowType.Int)) {
      return typeName == null
          ? times.decodeUntypedInteger(value.asLong())
          : times.decodeInteger(value.asLong(), typeName);
    }
    return value.asText();
  }

  /** Decodes each part of a nested value as a column. {@link ValueParser} refuses a wrong shape. */
  private JsonNode decodePart(JsonNode value, @Nullable JsonNode field) {
    if (childDecoders.isEmpty()) {
      String text = decodeValue(value, field);
      return text == null ? value : TextNode.valueOf(text);
    }
    if (type instanceof ArrowType.List && value.isArray()) {
      DebeziumValues decoder = childDecoders.sequencedValues().getFirst();
      ArrayNode elements = JsonNodeFactory.instance.arrayNode();
      value.forEach(element -> elements.add(decoder.decodePart(element, findPart(field, "items"))));
      return elements;
    }
    if (type instanceof ArrowType.Struct && value.isObject()) {
      ObjectNode fields = JsonNodeFactory.instance.objectNode();
      for (Map.Entry<String, JsonNode> entry : value.properties()) {
        DebeziumValues decoder = childDecoders.get(entry.getKey());
        fields.set(
            entry.getKey(),
            decoder == null
                ? entry.getValue()
                : decoder.decodePart(entry.getValue(), findField(field, entry.getKey())));
      }
      return fields;
    }
    return type instanceof ArrowType.Map && value.isContainerNode()
        ? decodeMap(value, field)
        : value;
  }

  /**
   * Kafka Connect writes a map as an object, or as an array of pairs unless its keys are strings.
   */
  private JsonNode decodeMap(JsonNode value, @Nullable JsonNode field) {
    List<Map.Entry<JsonNode, JsonNode>> pairs = new ArrayList<>();
    for (Map.Entry<String, JsonNode> entry : value.properties()) {
      pairs.add(Map.entry(TextNode.valueOf(entry.getKey()), entry.getValue()));
    }
    for (JsonNode pair : value.isArray() ? value : List.<JsonNode>of()) {
      if (pair.size() != 2) {
        throw new IllegalArgumentException("an entry of the map is not a key and a value");
      }
      pairs.add(
          pair.isArray()
              ? Map.entry(pair.required(0), pair.required(1))
              : Map.entry(pair.required("key"), pair.required("value")));
    }
    JsonNode item = findPart(field, "items");
    JsonNode keyField = item == null ? findPart(field, "keys") : findField(item, "key");
    JsonNode valueField = item == null ? findPart(field, "values") : findField(item, "value");
    ArrayNode entries = JsonNodeFactory.instance.arrayNode();
    for (Map.Entry<JsonNode, JsonNode> pair : pairs) {
      ObjectNode entry = entries.addObject();
      var keys = childDecoders.firstEntry();
      var values = childDecoders.lastEntry();
      entry.set(keys.getKey(), keys.getValue().decodePart(pair.getKey(), keyField));
      entry.set(values.getKey(), values.getValue().decodePart(pair.getValue(), valueField));
    }
    return entries;
  }

  private static @Nullable JsonNode findPart(@Nullable JsonNode schema, String name) {
    return schema == null ? null : schema.get(name);
  }

  /** Returns the schema of a property of an object, which is a struct or a map. */
  private static @Nullable JsonNode findField(@Nullable JsonNode schema, String name) {
    for (JsonNode field : schema == null ? List.<JsonNode>of() : schema.path("fields")) {
      if (field.path("field").asText().equals(name)) {
        return field;
      }
    }
    return findPart(schema, "values");
  }

  private String decodeContainer(
      JsonNode value, @Nullable JsonNode field, @Nullable String typeName) {
    if ((typeName == null || typeName.equals(VARIABLE_SCALE_DECIMAL))
        && value.size() == 2
        && value.path("scale").isInt()
        && value.path("value").isTextual()) {
      return decodeDecimal(value.path("value").asText(), value.path("scale").asInt());
    }
    String time = times.decodeStruct(value, typeName);
    if (time != null) {
      return time;
    }
    return (field == null || !value.isArray() ? value : decodeElements(value, field)).toString();
  }

  /** Replaces the decimals, dates and times in an array, which mean nothing without the schema. */
  private JsonNode decodeElements(JsonNode value, JsonNode field) {
    if (value.isArray()) {
      ArrayNode elements = JsonNodeFactory.instance.arrayNode();
      value.forEach(element -> elements.add(decodeElements(element, field.path("items"))));
      return elements;
    }
    String text = field.has("name") ? decodeValue(value, field) : null;
    return text == null || text.equals(value.toString()) ? value : TextNode.valueOf(text);
  }

  private String decodeText(String text, @Nullable JsonNode field, @Nullable String typeName) {
    if (field == null) {
      return type instanceof ArrowType.Decimal decimal
          ? decodeUntypedDecimal(text, decimal.getScale())
          : times.decodeText(text, null);
    }
    if ((DebeziumTypes.CONNECT + "Decimal").equals(typeName)) {
      return decodeDecimal(text, field.at("/parameters/scale").asInt());
    }
    if (type instanceof ArrowType.Binary && !field.path("type").asText().equals("bytes")) {
      throw new IllegalArgumentException("a binary column needs binary.handling.mode=bytes");
    }
    return times.decodeText(text, typeName);
  }

  private String decodeUntypedDecimal(String text, int scale) {
    if (decimalMode == null) {
      if (!DECIMAL_TEXT.matcher(text).matches()) {
        throw new IllegalArgumentException(
            ("base64 has no scale; send events with schemas, or give --decimal-mode precise if the"
                    + " source has the column's scale=%d, which makes it %s")
                .formatted(scale, decodeDecimal(text, scale)));
      }
      if (text.length() % 4 == 0 && text.chars().allMatch(Character::isDigit)) {
        throw new IllegalArgumentException(
            "it can be base64 or a number; give --decimal-mode precise or string");
      }
      decimalMode = DecimalMode.STRING;
    }
    return decimalMode == DecimalMode.STRING ? text : decodeDecimal(text, scale);
  }

  private static String decodeDecimal(String base64, int scale) {
    if (base64.length() % 4 != 0 || Math.abs((long) scale) > MAX_DECIMAL_SCALE) {
      throw new IllegalArgumentException("it is not a base64 decimal of a valid scale");
    }
    return new BigDecimal(new BigInteger(Base64.getDecoder().decode(base64)), scale)
        .toPlainString();
  }
}
