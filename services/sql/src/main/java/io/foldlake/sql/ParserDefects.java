package io.foldlake.sql;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds the constructs that DuckDB's parser regroups or discards in part, so that no syntax tree
 * shows them.
 */
final class ParserDefects {
  private static final Set<String> SET_OPERATORS = Set.of("union", "intersect", "except");
  private static final Set<String> QUERY_KEYWORDS =
      Set.of("select", "from", "with", "values", "table", "pivot", "unpivot");
  private static final Set<String> QUANTIFIERS = Set.of("exists", "any", "some");
  private static final Set<String> ARITHMETIC_OPERATORS =
      Set.of("+", "-", "*", "/", "//", "%", "^", "**");

  /**
   * Beside one of these, a subquery predicate is only a part of the enclosing brackets' content.
   */
  private static final Set<String> OUTER_OPERATORS = Set.of(",", "and", "or", "not", "case");

  private final List<String> tokens;

  /** For each token, the index after it, or after its closing bracket. */
  private final int[] nextIndexes;

  /** Takes the tokens of a valid statement, from {@link ConstantLists#shortenLists}. */
  ParserDefects(List<String> tokens) {
    this.tokens = tokens;
    nextIndexes = IntStream.rangeClosed(1, tokens.size()).toArray();
    Deque<Integer> openingIndexes = new ArrayDeque<>();
    for (int index = 0; index < tokens.size(); index++) {
      switch (getWord(index)) {
        case "(", "[", "{" -> openingIndexes.push(index);
        case ")", "]", "}" -> nextIndexes[openingIndexes.pop()] = index + 1;
        default -> {}
      }
    }
  }

  /** In {@code WITH a AS (...) (WITH b AS (...) ...)}, the first clause replaces the second. */
  boolean hasReplacedWithClause() {
    return findBrackets(Set.of("as", "materialized"))
        .anyMatch(index -> isBodyWithOwnClause(nextIndexes[index]));
  }

  /** {@code x IN (y IN (query))} is parsed as {@code x IN (query)}, as are EXISTS and ANY. */
  boolean hasPredicateAsOnlyInItem() {
    return findBrackets(Set.of("in")).anyMatch(this::enclosesSubqueryPredicate);
  }

  /**
   * Before {@code ~}, an arithmetic operator has a lower precedence than all others: {@code 1 + 5 *
   * ~2} is parsed as {@code (1 + 5) * ~2}. Before a string, {@code * ~} selects columns by name.
   */
  boolean hasComplementAfterArithmeticOperator() {
    return IntStream.range(1, tokens.size())
        .anyMatch(index ->
            getWord(index).equals("~")
                && ARITHMETIC_OPERATORS.contains(getWord(index - 1))
                && !getWord(index + 1).startsWith("'"));
  }

  private boolean isBodyWithOwnClause(int startIndex) {
    int index = startIndex;
    while (getWord(index).equals("(") && !SET_OPERATORS.contains(getWord(nextIndexes[index]))) {
      index++;
    }
    return index > startIndex && getWord(index).equals("with");
  }

  private boolean enclosesSubqueryPredicate(int openingIndex) {
    List<Integer> indexes = new ArrayList<>();
    int closingIndex = nextIndexes[openingIndex] - 1;
    for (int index = openingIndex + 1; index < closingIndex; index = nextIndexes[index]) {
      String word = getWord(index);
      if (OUTER_OPERATORS.contains(word)
          || SET_OPERATORS.contains(word)
          || QUERY_KEYWORDS.contains(word)) {
        return false;
      }
      indexes.add(index);
    }
    return (indexes.size() == 1 && getWord(openingIndex + 1).equals("("))
        ? enclosesSubqueryPredicate(openingIndex + 1)
        : indexes.stream().anyMatch(this::isSubqueryOperator);
  }

  private boolean isSubqueryOperator(int index) {
    int operandIndex = index + 1;
    while (getWord(operandIndex).equals("(")) {
      operandIndex++;
    }
    return operandIndex > index + 1
        && (QUANTIFIERS.contains(getWord(index))
            || (getWord(index).equals("in") && QUERY_KEYWORDS.contains(getWord(operandIndex))));
  }

  /** Returns the index of each opening parenthesis that follows one of {@code keywords}. */
  private IntStream findBrackets(Set<String> keywords) {
    return IntStream.range(1, tokens.size())
        .filter(index -> getWord(index).equals("(") && keywords.contains(getWord(index - 1)));
  }

  private String getWord(int index) {
    return ConstantLists.getWord(tokens, index);
  }
}
