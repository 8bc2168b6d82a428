package io.foldlake.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** The range of an expression in the UTF-8 text of a query. */
record TokenSpan(int offset, int length) {
  /** Returns the range of a node of {@link StatementGuard#parseQueries}. */
  static TokenSpan locateNode(JsonNode node) {
    return new TokenSpan(
        node.path("query_location").asInt(), node.path("query_location_length").asInt());
  }

  /** Returns {@code query} with each function applied to the text of its range. */
  static String replaceSpans(String query, Map<TokenSpan, UnaryOperator<String>> replacements) {
    Map<TokenSpan, UnaryOperator<String>> ordered =
        new TreeMap<>(Comparator.comparingInt(TokenSpan::offset));
    ordered.putAll(replacements);
    byte[] bytes = query.getBytes(UTF_8);
    var text = new StringBuilder();
    int start = 0;
    for (var replacement : ordered.entrySet()) {
      TokenSpan span = replacement.getKey();
      text.append(new String(bytes, start, span.offset - start, UTF_8))
          .append(' ')
          .append(replacement.getValue().apply(new String(bytes, span.offset, span.length, UTF_8)))
          .append(' ');
      start = span.offset + span.length;
    }
    return text.append(new String(bytes, start, bytes.length - start, UTF_8)).toString();
  }
}
