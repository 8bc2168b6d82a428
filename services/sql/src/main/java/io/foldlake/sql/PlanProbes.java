package io.foldlake.sql;

import static io.foldlake.sql.ConstantLists.getWord;

import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds the texts that {@link PlanGuard} binds. Each has the same types as the user's query. */
final class PlanProbes {
  private static final Set<String> TABLE_FUNCTIONS =
      Stream.of(TableFunction.values()).map(TableFunction::getSqlName).collect(Collectors.toSet());
  private static final Pattern BIGNUM_LITERAL = Pattern.compile("\\d{40,}");

  /** What a pair of parentheses encloses. */
  private enum Scope {
    CAST,
    /** The parser turns {@code date(x)} into a cast. */
    DATE_CALL,
    TABLE_ARGUMENTS,
    OTHER
  }

  private PlanProbes() {}

  /** Returns the tokens of {@code query} with inlined parameters and short lists of constants. */
  static List<String> createProbe(Session session, String query, List<QueryParameter> parameters) {
    String inlinedQuery =
        parameters.isEmpty()
            ? query
            : inlineParameters(
                session, String.join("", ConstantLists.shortenLists(session, query)), parameters);
    List<String> tokens = new ArrayList<>(ConstantLists.shortenLists(session, inlinedQuery));
    // DuckDB cannot serialize a plan that has a BIT or BIGNUM constant.
    for (int index = 0; index < tokens.size(); index++) {
      String word = getWord(tokens, index);
      if (word.startsWith("b'")) {
        tokens.set(index, " (NULL::BIT) ");
      } else if (BIGNUM_LITERAL.matcher(word).matches()) {
        tokens.set(index, " (NULL::BIGNUM) ");
      }
    }
    return tokens;
  }

  private static String inlineParameters(
      Session session, String query, List<QueryParameter> parameters) {
    Map<String, QueryParameter> parametersByName = session.mapParameters(query, parameters);
    // The parser takes several times the size of a literal, and only this one's type matters.
    parametersByName.replaceAll((_, parameter) ->
        parameter.typeName().equals("BLOB") ? new QueryParameter("BLOB", "") : parameter);
    return TokenSpan.replaceSpans(
        query,
        ComparedStrings.mapParametersToLiterals(
            StatementGuard.parseQueries(session, query), parametersByName));
  }

  /**
   * Returns the text in which each explicit cast goes through VARIANT, so that its plan has a
   * direct cast only where that is implicit. The casts of string literals and in the arguments of
   * Foldlake's table functions stay, since binding can evaluate them.
   */
  static String hideExplicitCasts(Session session, List<String> tokens) {
    Set<Integer> dateCallIndexes = findDateCalls(session, tokens);
    var text = new StringBuilder();
    Deque<Scope> scopes = new ArrayDeque<>();
    for (int index = 0; index < tokens.size(); index++) {
      text.append(tokens.get(index));
      String word = getWord(tokens, index);
      if (word.equals("(")) {
        scopes.push(
            scopes.peek() == Scope.TABLE_ARGUMENTS
                ? Scope.TABLE_ARGUMENTS
                : dateCallIndexes.contains(index) ? Scope.DATE_CALL : classifyScope(tokens, index));
        text.append(scopes.peek() == Scope.CAST || scopes.peek() == Scope.DATE_CALL ? "CAST(" : "");
      } else if (word.equals(")")) {
        if (scopes.poll() == Scope.DATE_CALL) {
          text.insert(text.length() - tokens.get(index).length(), " AS VARIANT)");
        }
      } else if (word.equals("as") && scopes.peek() == Scope.CAST) {
        text.append(" VARIANT) AS ");
      } else if (word.equals("::")
          && scopes.peek() != Scope.TABLE_ARGUMENTS
          && !getWord(tokens, index - 1).startsWith("'")
          // In a slice such as [::-1], no type follows.
          && getWord(tokens, index + 1).matches("(?s)[a-z\"].*")) {
        text.append("VARIANT::");
      }
    }
    return text.toString();
  }

  /** Returns the indexes of the opening parentheses of {@code date(x)}, but not of an alias. */
  private static Set<Integer> findDateCalls(Session session, List<String> tokens) {
    NavigableMap<Integer, Integer> indexesByOffset = new TreeMap<>();
    List<Integer> openingIndexes = new ArrayList<>();
    int offset = 0;
    for (int index = 0; index < tokens.size(); index++) {
      indexesByOffset.put(offset, index);
      offset += tokens.get(index).getBytes(StandardCharsets.UTF_8).length;
      if (getWord(tokens, index).equals("(")
          && getWord(tokens, index - 1).matches("date|\"date\"")
          && !(getWord(tokens, index + 1).startsWith("'")
              && getWord(tokens, index + 2).equals(")"))) {
        openingIndexes.add(index);
      }
    }
    if (openingIndexes.isEmpty()) {
      return Set.of();
    }
    Set<Integer> expressionIndexes = new HashSet<>();
    SyntaxTrees.visitObjects(
        StatementGuard.parseQueries(session, String.join("", tokens)),
        node -> {
          if (node.has("class")) {
            expressionIndexes.add(
                indexesByOffset
                    .floorEntry(Math.max(0, TokenSpan.locateNode(node).offset()))
                    .getValue());
          }
        });
    return openingIndexes.stream()
        .filter(index ->
            !getWord(tokens, index + 2).matches("[,)]") || expressionIndexes.contains(index + 1))
        .collect(Collectors.toSet());
  }

  private static Scope classifyScope(List<String> tokens, int openingIndex) {
    String functionName = getWord(tokens, openingIndex - 1);
    if (TABLE_FUNCTIONS.contains(functionName)) {
      return Scope.TABLE_ARGUMENTS;
    }
    boolean castsLiteral =
        getWord(tokens, openingIndex + 1).startsWith("'")
            && getWord(tokens, openingIndex + 2).equals("as");
    return functionName.equals("cast") && !castsLiteral ? Scope.CAST : Scope.OTHER;
  }
}
