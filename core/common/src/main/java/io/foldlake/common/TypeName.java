package io.foldlake.common;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A column type in the notation of the protocol and the command line, which is what pyarrow prints.
 *
 * @param kind the name without parameters, of which {@code boolean}, {@code decimal} and {@code
 *     date} replace their aliases
 * @param scale that of a decimal, or the fractional second digits of a timestamp
 * @param fields the element of a list, the fields of a struct, or the key and value of a map
 */
public record TypeName(
    String kind, int precision, int scale, @Nullable String timeZone, List<Field> fields) {
  public static final String SYNTAX =
      "bool, int8, int16, int32, int64, float, double, decimal128(precision, scale), string, "
          + "binary, uuid, date32, time64[us], timestamp[unit] or timestamp[unit, tz=zone], with the unit s, ms, us or ns, "
          + "list<type>, struct<name: type, ...> or map<type, type>";

  private static final Pattern DECIMAL =
      Pattern.compile("decimal(?:128)?\\((\\d{1,2}),\\s*(\\d{1,2})\\)");
  private static final Pattern TIMESTAMP =
      Pattern.compile("timestamp(?:\\[(s|ms|us|ns)(?:,\\s*tz=(\\S{1,255}))?\\])?");
  private static final List<String> TIME_UNITS = List.of("s", "ms", "us", "ns");

  private static final Pattern NESTED = Pattern.compile("(list|struct|map)<(.*)>", Pattern.DOTALL);
  private static final Pattern NAMED_TYPE = Pattern.compile("([^:<]+):(.*)", Pattern.DOTALL);
  private static final Pattern QUOTED_NAME = Pattern.compile("\\s*\"((?:[^\"]++|\"\")++)\"\\s*:");
  private static final int MAX_DEPTH = 64;

  /** A part of a nested type. */
  public record Field(String name, TypeName type) {}

  private TypeName(String kind, int precision, int scale, @Nullable String timeZone) {
    this(kind, precision, scale, timeZone, List.of());
  }

  /** Splits a text at the commas that are outside brackets of any kind and quoted field names. */
  public static List<String> splitList(String text) {
    List<String> parts = new ArrayList<>();
    Matcher quotedName = QUOTED_NAME.matcher(text);
    int depth = 0;
    int start = 0;
    for (int index = 0; index < text.length(); index++) {
      boolean startsPart = index == 0 || "<,".indexOf(text.charAt(index - 1)) >= 0;
      if (startsPart && quotedName.region(index, text.length()).lookingAt()) {
        index = quotedName.end() - 1;
      }
      char character = text.charAt(index);
      depth += "<([".indexOf(character) >= 0 ? 1 : ">)]".indexOf(character) >= 0 ? -1 : 0;
      if (character == ',' && depth <= 0) {
        parts.add(text.substring(start, index).strip());
        start = index + 1;
      }
    }
    parts.add(text.substring(start).strip());
    return parts;
  }

  /** Returns the name of a struct field as {@link #parseType} reads it, in quotes if necessary. */
  public static String formatFieldName(String name) {
    return name.equals(name.strip()) && name.matches("[^,:\"<>()\\[\\]]+")
        ? name
        : '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Returns null for an unknown name. */
  public static @Nullable TypeName parseType(String text) {
    return parseType(text, 0);
  }

  private static @Nullable TypeName parseNestedType(String kind, List<String> parts, int depth) {
    boolean isStruct = kind.equals("struct");
    if (depth == MAX_DEPTH || (!isStruct && parts.size() != (kind.equals("map") ? 2 : 1))) {
      return null;
    }
    List<Field> fields = new ArrayList<>();
    for (String part : parts) {
      Matcher quoted = QUOTED_NAME.matcher(part);
      Matcher named = NAMED_TYPE.matcher(part);
      String name = "";
      String typeText = part;
      if (quoted.lookingAt()) {
        name = quoted.group(1).replace("\"\"", "\"");
        typeText = part.substring(quoted.end());
      } else if (named.matches()
          && !part.startsWith("timestamp[")) { // A time zone can have a colon.
        name = named.group(1).strip();
        typeText = named.group(2);
      }
      TypeName type = parseType(typeText.strip(), depth + 1);
      if (type == null || (isStruct && name.isEmpty())) {
        return null;
      }
      fields.add(new Field(name, type));
    }
    return new TypeName(kind, 0, 0, null, fields);
  }

  private static @Nullable TypeName parseType(String text, int depth) {
    Matcher nested = NESTED.matcher(text);
    if (nested.matches()) {
      return parseNestedType(nested.group(1), splitList(nested.group(2)), depth);
    }
    Matcher decimal = DECIMAL.matcher(text);
    if (decimal.matches()) {
      return new TypeName(
          "decimal", Integer.parseInt(decimal.group(1)), Integer.parseInt(decimal.group(2)), null);
    }
    Matcher timestamp = TIMESTAMP.matcher(text);
    if (timestamp.matches()) {
      return new TypeName(
          "timestamp",
          0,
          3 * TIME_UNITS.indexOf(Objects.requireNonNullElse(timestamp.group(1), "us")),
          timestamp.group(2));
    }
    return switch (text) {
      case "bool", "boolean" -> new TypeName("boolean", 0, 0, null);
      case "date32", "date32[day]", "date" -> new TypeName("date", 0, 0, null);
      case "time64[us]", "time64", "time" -> new TypeName("time", 0, 0, null);
      case "uuid", "extension<arrow.uuid>" -> new TypeName("uuid", 0, 0, null);
      case "int8", "int16", "int32", "int64", "float", "double", "string", "binary" ->
          new TypeName(text, 0, 0, null);
      default -> null;
    };
  }
}
