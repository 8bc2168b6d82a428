package io.foldlake.gateway.call;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.TableSchema;
import io.foldlake.table.metadata.TableDefinition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A JSON object from a client. A {@code find} method returns null for a field that is absent or
 * null, and a {@code get} method refuses it. Methods throw INVALID_ARGUMENT.
 */
public final class JsonRequest {
  private static final int MAX_NAME_LENGTH = 255;
  private static final List<String> COMMON_FIELDS = List.of("op", "table", "table_id");
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .enable(
              DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS,
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private final JsonNode fields;

  private JsonRequest(JsonNode fields) {
    this.fields = fields;
  }

  public static JsonRequest parseRequest(byte[] json) {
    JsonNode root;
    try {
      root = MAPPER.readTree(json);
    } catch (IOException | NumberFormatException e) {
      throw FoldlakeException.invalidArgument(
          "the request is not valid JSON: %s",
          e instanceof JsonProcessingException error ? error.getOriginalMessage() : e.getMessage());
    }
    if (!root.isObject()) {
      throw FoldlakeException.invalidArgument(
          "the request has JSON type=%s; expected an object", root.getNodeType());
    }
    return new JsonRequest(root);
  }

  /** Returns the elements of an array of objects; none by default. */
  public List<JsonRequest> getObjects(String name) {
    List<JsonNode> elements = Objects.requireNonNullElse(findArray(name), List.of());
    for (JsonNode element : elements) {
      if (!element.isObject()) {
        throw createTypeError(name, element, "an object");
      }
    }
    return elements.stream().map(JsonRequest::new).toList();
  }

  /**
   * Returns a bound of the heap that a text takes when parsed: an empty object has 3 bytes in a
   * list, and about 70 in the tree. Returns 0 for a small text, and for one that is refused
   * unparsed.
   */
  public static long estimateParsedBytes(long textBytes) {
    return textBytes <= 512 || textBytes > FlightData.MAX_CONTROL_BYTES ? 0 : 23 * textBytes;
  }

  public static byte[] encodeJson(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a JSON object for a reply, from alternating names and values. */
  public static Map<String, @Nullable Object> buildObject(@Nullable Object... namesAndValues) {
    Map<String, @Nullable Object> object = new LinkedHashMap<>();
    for (int index = 0; index < namesAndValues.length; index += 2) {
      object.put((String) namesAndValues[index], namesAndValues[index + 1]);
    }
    return object;
  }

  /** Returns the text of {@code value}, which must be a string without an unpaired surrogate. */
  public static String readString(String name, JsonNode value) {
    if (!value.isTextual() || !StandardCharsets.UTF_8.newEncoder().canEncode(value.textValue())) {
      throw createTypeError(name, value, "a Unicode string");
    }
    return value.textValue();
  }

  /**
   * Refuses any field other than {@code names} and the common ones, so that a misspelled one is not
   * ignored.
   */
  public JsonRequest allowFields(String... names) {
    List<String> allowed = Arrays.asList(names);
    for (Map.Entry<String, JsonNode> field : fields.properties()) {
      if (!allowed.contains(field.getKey()) && !COMMON_FIELDS.contains(field.getKey())) {
        throw FoldlakeException.invalidArgument(
            "unknown field=%s; this request has the fields %s and %s",
            field.getKey(), COMMON_FIELDS, allowed);
      }
    }
    return this;
  }

  public @Nullable String findString(String name) {
    JsonNode value = findValue(name);
    return value == null ? null : readString(name, value);
  }

  /** Returns the name of a table, writer, consumer or node. */
  public @Nullable String findName(String name) {
    String text = findString(name);
    if (text != null
        && (text.isEmpty()
            || text.length() > MAX_NAME_LENGTH
            || text.chars().anyMatch(Character::isISOControl))) {
      throw createTypeError(
          name,
          fields.get(name),
          "1 to %d characters, none of them a control character".formatted(MAX_NAME_LENGTH));
    }
    return text;
  }

  public String getName(String name) {
    return requireField(name, findName(name));
  }

  public String getChoice(String name, String... choices) {
    String text = requireField(name, findString(name));
    if (!Arrays.asList(choices).contains(text)) {
      throw createTypeError(name, fields.get(name), "one of " + Arrays.toString(choices));
    }
    return text;
  }

  public @Nullable Long findLong(String name, long minimum, long maximum) {
    JsonNode value = findValue(name);
    return value == null ? null : readLong(name, value, minimum, maximum);
  }

  public @Nullable Long findSnapshotId(String name) {
    return findLong(name, 0, Long.MAX_VALUE);
  }

  public long getSnapshotId(String name) {
    return requireField(name, findSnapshotId(name));
  }

  /** Returns an ISO 8601 time with an offset as Unix milliseconds, rounded down. */
  public long getTimeMillis(String name) {
    try {
      return OffsetDateTime.parse(requireField(name, findString(name))).toInstant().toEpochMilli();
    } catch (DateTimeException | ArithmeticException _) {
      throw createTypeError(
          name, fields.get(name), "an ISO 8601 time with an offset, such as 2027-01-07T04:30:00Z");
    }
  }

  /** Returns a name that a table can be given. */
  public String getNewTableName(String name) {
    String text = getName(name);
    if (text.contains("/") || text.contains("\\") || text.startsWith(".") || text.startsWith("_")) {
      throw FoldlakeException.invalidArgument(
          "%s=%s contains a slash or backslash, or starts with . or _", name, text);
    }
    return text;
  }

  /** Returns a boolean that is false by default. */
  public boolean getFlag(String name) {
    JsonNode value = findValue(name);
    if (value != null && !value.isBoolean()) {
      throw createTypeError(name, value, "true or false");
    }
    return value != null && value.booleanValue();
  }

  public @Nullable List<JsonNode> findArray(String name) {
    JsonNode value = findValue(name);
    if (value != null && !value.isArray()) {
      throw createTypeError(name, value, "an array");
    }
    return value == null ? null : value.valueStream().toList();
  }

  /** Returns an object whose values are strings; empty by default. */
  public SortedMap<String, String> getStringMap(String name) {
    JsonNode value = findValue(name);
    SortedMap<String, String> entries = new TreeMap<>();
    if (value != null) {
      if (!value.isObject()) {
        throw createTypeError(name, value, "an object");
      }
      value.forEachEntry((key, entry) -> entries.put(key, readString(key, entry)));
    }
    return entries;
  }

  /** Returns the indexes of the columns that an array names. */
  public @Nullable List<Integer> findColumnIndexes(String name, TableSchema schema) {
    return findDistinctElements(name, element -> schema.getColumnIndex(readString(name, element)));
  }

  /** Returns the indexes of the field {@code columns}; all by default. */
  List<Integer> getProjection(TableSchema schema) {
    return Objects.requireNonNullElseGet(
        findColumnIndexes("columns", schema), () -> listIndexes(schema.columns().size()));
  }

  /**
   * Returns the bucket count in the field {@code name}, which is the table's initial one by
   * default, and else one that it has had up to {@code snapshotId}.
   */
  public int getBucketCount(String name, TableDefinition definition, long snapshotId) {
    int initialCount = definition.getInitialBucketCount();
    int maxCount = definition.getBucketCountAt(snapshotId);
    Long count = findLong(name, initialCount, maxCount);
    if (count != null && (count % initialCount != 0 || maxCount % count != 0)) {
      throw FoldlakeException.invalidArgument(
          "%s=%d is not bucket_count=%d times a power of two", name, count, initialCount);
    }
    return count == null ? initialCount : count.intValue();
  }

  /** Returns the field {@code buckets}; all by default. */
  public List<Integer> getBuckets(int bucketCount) {
    return Objects.requireNonNullElseGet(
        findBuckets("buckets", bucketCount), () -> listIndexes(bucketCount));
  }

  public @Nullable List<Integer> findBuckets(String name, int bucketCount) {
    return findDistinctElements(name, element -> (int) readLong(name, element, 0, bucketCount - 1));
  }

  public static <T> T requireField(String name, @Nullable T value) {
    if (value == null) {
      throw FoldlakeException.invalidArgument("the request lacks field=%s", name);
    }
    return value;
  }

  private @Nullable List<Integer> findDistinctElements(
      String name, Function<JsonNode, Integer> parser) {
    List<JsonNode> elements = findArray(name);
    if (elements == null) {
      return null;
    }
    Set<Integer> values = new LinkedHashSet<>();
    for (JsonNode element : elements) {
      if (!values.add(parser.apply(element))) {
        throw FoldlakeException.invalidArgument("%s contains %s twice", name, element);
      }
    }
    return List.copyOf(values);
  }

  private @Nullable JsonNode findValue(String name) {
    return fields.hasNonNull(name) ? fields.get(name) : null;
  }

  private static List<Integer> listIndexes(int count) {
    return IntStream.range(0, count).boxed().toList();
  }

  private static long readLong(String name, JsonNode value, long minimum, long maximum) {
    if (!value.isIntegralNumber()
        || !value.canConvertToLong()
        || value.longValue() < minimum
        || value.longValue() > maximum) {
      throw createTypeError(name, value, "an integer from %d to %d".formatted(minimum, maximum));
    }
    return value.longValue();
  }

  private static FoldlakeException createTypeError(String name, JsonNode value, String expected) {
    return FoldlakeException.invalidArgument(
        "%s=%.200s is invalid; expected %s", name, value, expected);
  }
}
