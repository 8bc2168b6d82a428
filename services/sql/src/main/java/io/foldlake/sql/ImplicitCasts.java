package io.foldlake.sql;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The casts that DuckDB's binder puts on the operands of a query's comparisons. */
final class ImplicitCasts {
  private static final Set<String> STRING_TYPES = Set.of("ENUM", "VARCHAR");

  private final Map<TokenSpan, Optional<String>> predicatesBySpan = new HashMap<>();

  /**
   * By the spans of an operand and of the other, since a simple CASE casts one to several types.
   */
  private final Map<List<TokenSpan>, Optional<String>> predicatesBySpanPair = new HashMap<>();

  private final Set<TokenSpan> boundSpans = new HashSet<>();

  /** Finds no cast if {@code query}, which has no parameters, is invalid. */
  ImplicitCasts(Session session, String query) {
    JsonNode plan = StatementGuard.serializeQuery(session, "json_serialize_plan", query, true);
    Execution.getCurrentExecution().checkNotFailed();
    SyntaxTrees.visitObjects(
        plan,
        node -> {
          boundSpans.add(TokenSpan.locateNode(node));
          if (node.has("comparison")) {
            addOperands(List.of(node.path("left"), node.path("right")));
          } else if (node.path("type").asText().startsWith("COMPARE_")) {
            addOperands(node.path("children").valueStream().toList());
          }
        });
  }

  /** An implicit cast has the location of its operand. */
  private void addOperands(List<JsonNode> operands) {
    for (int index = 0; index < operands.size(); index++) {
      JsonNode operand = operands.get(index);
      TokenSpan span = TokenSpan.locateNode(operand);
      if (SyntaxTrees.hasType(operand, "OPERATOR_CAST") && span.length() > 0) {
        JsonNode source = operand.at("/children/0");
        JsonNode sourceType =
            source.has("value") ? source.at("/value/type") : source.path("return_type");
        Optional<String> predicate =
            STRING_TYPES.contains(sourceType.path("id").asText())
                ? RoundingPredicates.createPredicate("$1", operand.path("return_type"))
                : Optional.empty();
        predicatesBySpan.merge(span, predicate, ImplicitCasts::mergePredicates);
        predicatesBySpanPair.merge(
            locatePair(operands, index), predicate, ImplicitCasts::mergePredicates);
      }
    }
  }

  /** Returns nothing for an operand that has several casts, as {@code COLUMNS(*)} can. */
  private static Optional<String> mergePredicates(Optional<String> first, Optional<String> second) {
    return first.equals(second) ? first : Optional.empty();
  }

  private static List<TokenSpan> locatePair(List<JsonNode> operands, int index) {
    return List.of(
        TokenSpan.locateNode(operands.get(index)),
        TokenSpan.locateNode(index == 0 ? operands.getLast() : operands.getFirst()));
  }

  boolean hasRoundingCast() {
    return predicatesBySpanPair.values().stream().anyMatch(Optional::isPresent);
  }

  /**
   * Returns the predicate on $1 that is true if the cast of the operand at {@code index} rounds a
   * string.
   */
  Optional<String> findRoundingPredicate(List<JsonNode> operands, int index) {
    List<TokenSpan> spans = locatePair(operands, index);
    return predicatesBySpanPair.getOrDefault(
        spans, predicatesBySpan.getOrDefault(spans.getFirst(), Optional.empty()));
  }

  /** The plan has only one of the equal expressions in a select list and its GROUP BY. */
  boolean isBound(TokenSpan span) {
    return boundSpans.contains(span);
  }
}
