package io.foldlake.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** The range of an expression in the UTF-8 text of a query. */
record TokenSpan(int offset, int length) {
  /** Returns the range of a node of {@link StatementGuard#parseQueries}. */
  static TokenSpan locateNode(JsonNode node) {
    return new TokenSpan(
        node.path("query_location").asInt(), node.path("query_location_length").asInt());
  }

  private int getEnd() {
    return offset + length;
  }

  /** Returns {@code query} with each function applied to the text of its range, innermost first. */
  static String replaceSpans(String query, Map<TokenSpan, UnaryOperator<String>> replacements) {
    byte[] bytes = query.getBytes(UTF_8);
    NavigableMap<TokenSpan, UnaryOperator<String>> ordered =
        new TreeMap<>(
            Comparator.comparingInt(TokenSpan::offset).thenComparingInt(span -> -span.length));
    ordered.putAll(replacements);
    return new TokenSpan(0, bytes.length).replaceInnerSpans(bytes, ordered);
  }

  private String replaceInnerSpans(
      byte[] bytes, NavigableMap<TokenSpan, UnaryOperator<String>> remaining) {
    var text = new StringBuilder();
    int start = offset;
    while (!remaining.isEmpty() && remaining.firstKey().getEnd() <= getEnd()) {
      var replacement = remaining.pollFirstEntry();
      TokenSpan span = replacement.getKey();
      text.append(new String(bytes, start, span.offset - start, UTF_8))
          .append(' ')
          .append(replacement.getValue().apply(span.replaceInnerSpans(bytes, remaining)))
          .append(' ');
      start = span.getEnd();
    }
    return text.append(new String(bytes, start, getEnd() - start, UTF_8)).toString();
  }
}
