package io.foldlake.sql;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Builds the SQL predicate that is true if a cast drops digits of a string. */
final class RoundingPredicates {
  private RoundingPredicates() {}

  /**
   * Returns nothing if the cast of the expression {@code value} rounds no string.
   *
   * @param target the type of the cast, as in {@code json_serialize_plan}
   */
  static Optional<String> createPredicate(String value, JsonNode target) {
    return switch (target.path("id").asText()) {
      case "LIST", "ARRAY" -> createListPredicate("TRY_CAST(" + value + " AS VARCHAR[])", target);
      case "MAP" ->
          createListPredicate(
              "map_entries(TRY_CAST(" + value + " AS MAP(VARCHAR, VARCHAR)))", target);
      case "STRUCT", "TUPLE" -> createStructPredicate(value, target);
      // A reference to the alias of an explicit cast looks like an implicit cast, but is no string.
      default -> createScalarPredicate("CAST(" + value + " AS VARCHAR)", target);
    };
  }

  private static Optional<String> createListPredicate(String list, JsonNode target) {
    return createPredicate("_element", target.at("/type_info/child_type"))
        .map(body ->
            "list_contains(list_transform(%s, lambda _element: %s), true)".formatted(list, body));
  }

  private static Optional<String> createStructPredicate(String value, JsonNode target) {
    JsonNode fields = target.at("/type_info/child_types");
    String fieldList =
        fields
            .valueStream()
            .map(field -> field.path("first").asText().replace("\"", "\"\""))
            .map(name -> name.isEmpty() ? "VARCHAR" : '"' + name + "\" VARCHAR")
            .collect(Collectors.joining(", "));
    String struct =
        "TRY_CAST(%s AS %s(%s))".formatted(value, target.path("id").asText(), fieldList);
    return IntStream.range(0, fields.size())
        .mapToObj(index ->
            createPredicate(
                "struct_extract_at(%s, %d)".formatted(struct, index + 1),
                fields.path(index).path("second")))
        .flatMap(Optional::stream)
        .reduce((left, right) -> left + " OR " + right);
  }

  private static Optional<String> createScalarPredicate(String value, JsonNode target) {
    String targetName = target.path("id").asText();
    return Optional.ofNullable(
        switch (SqlTypes.isInteger(targetName) ? "DECIMAL" : targetName) {
          case "DECIMAL", "BIGNUM" ->
              "%s(%s) > %d"
                  .formatted(
                      FractionalDigits.FUNCTION_NAME, value, target.at("/type_info/scale").asInt());
          case "DATE" -> "regexp_matches(" + value + ", '^[^:]*([1-9]\\d*:|:[\\d:.]*[1-9])')";
          case "TIMESTAMP_S" -> createFractionPredicate(value, 0);
          case "TIMESTAMP_MS" -> createFractionPredicate(value, 3);
          default ->
              targetName.startsWith("TIME")
                  ? createFractionPredicate(value, targetName.endsWith("_NS") ? 9 : 6)
                  : null;
        });
  }

  private static String createFractionPredicate(String value, int scale) {
    return "regexp_matches(%s, ':\\d+\\.\\d{%d,}[1-9]')".formatted(value, scale);
  }
}
