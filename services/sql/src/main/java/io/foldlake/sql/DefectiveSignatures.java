package io.foldlake.sql;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/** Refuses the calls in a {@link BoundPlan} that DuckDB evaluates wrongly for their types. */
final class DefectiveSignatures {
  /** {@code arguments} matches the argument types, as {@link #formatArguments} writes them. */
  private record Defect(List<String> names, Pattern arguments, String construct, String remedy) {
    Defect(String names, String arguments, String construct, String remedy) {
      this(List.of(names.split(" ")), Pattern.compile(arguments), construct, remedy);
    }
  }

  /** The name of a comparison in a join for IN, ANY or ALL. */
  private static final String MARK_CONDITION = "MARK";

  private static final List<Defect> DEFECTS =
      List.of(
          new Defect(
              "min max",
              "INTERVAL, .*",
              "min(x, n) or max(x, n) of intervals",
              "use list(x ORDER BY x)[:n]"),
          new Defect("entropy", ".*INTERVAL.*", "entropy of intervals", "use entropy(epoch(x))"),
          new Defect(
              "sum",
              "BIGNUM OVER",
              "a window with a sum of BIGNUM",
              "cast it to DECIMAL or DOUBLE"),
          new Defect(
              "list array_agg",
              ".*ARRAY.* OVER",
              "a window with a list of fixed-size arrays",
              "cast them to lists, as in x::INTEGER[]"),
          new Defect(
              "+ - * // % add subtract multiply divide mod",
              ".*(UHUGEINT|BIGNUM).*",
              "arithmetic on UHUGEINT or BIGNUM",
              "cast to HUGEINT, DECIMAL or DOUBLE"),
          new Defect(
              "list_has_any list_has_all array_has_any array_has_all && @> <@",
              "LIST NULL, LIST NULL",
              "a search among lists of untyped nulls",
              "cast them, as in x::INTEGER[]"),
          new Defect(
              "list_distinct list_unique array_distinct array_unique",
              "(?i).*COLLATE [\\w.]*(nocase|noaccent|nfc).*",
              "list_distinct or list_unique with the collation NOCASE, NOACCENT or NFC",
              "use SELECT DISTINCT on unnest"),
          new Defect(
              MARK_CONDITION,
              ".*UNION.*",
              "IN, ANY or ALL on a subquery of UNION values",
              "compare their members"),
          // StatementCorrections replaces these wherever it can rewrite the statement.
          new Defect(
              "median mad quantile_cont",
              "DECIMAL.*",
              "an interpolation of decimals in this statement",
              "cast them to DOUBLE"),
          new Defect(
              "least greatest",
              ".*(INTERVAL|TIME WITH TIME ZONE).*",
              "least or greatest of intervals or zoned times in this statement",
              "use list_min([...]) or list_max([...])"));

  private DefectiveSignatures() {}

  /** Throws INVALID_ARGUMENT if {@code node} is such a call. */
  static void checkCall(JsonNode node) {
    checkSignature(
        BoundPlan.getFunctionName(node), node.path("children"), node.has("exclude_clause"));
    if (node.path("join_type").asText().equals(MARK_CONDITION)) {
      node.path("conditions")
          .forEach(condition ->
              checkSignature(
                  MARK_CONDITION, List.of(condition.path("left"), condition.path("right")), false));
    }
  }

  private static void checkSignature(String name, Iterable<JsonNode> arguments, boolean isWindow) {
    for (Defect defect : DEFECTS) {
      if (defect.names().contains(name)
          && defect
              .arguments()
              .matcher(formatArguments(arguments) + (isWindow ? " OVER" : ""))
              .matches()) {
        throw DefectGuard.createError(defect.construct(), defect.remedy());
      }
    }
  }

  /** Returns each type's id, those of its parts and its collations, as in {@code LIST INTEGER}. */
  private static String formatArguments(Iterable<JsonNode> arguments) {
    var text = new StringJoiner(", ");
    for (JsonNode argument : arguments) {
      JsonNode type = BoundPlan.getType(argument);
      List<String> words = new ArrayList<>(type.findValuesAsText("id"));
      type.findValuesAsText("collation").forEach(name -> words.add("COLLATE " + name));
      text.add(String.join(" ", words).replace("\"", ""));
    }
    return text.toString();
  }
}
