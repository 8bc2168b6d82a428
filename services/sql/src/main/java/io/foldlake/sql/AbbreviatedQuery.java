package io.foldlake.sql;

import static io.foldlake.sql.ConstantLists.getWord;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A query in which a name stands for the leading constants of each long {@code IN} list, so that a
 * rewrite does not parse them.
 */
record AbbreviatedQuery(String text, int tokenCount, Map<String, Constants> constantsByName) {
  private static final String PLACEHOLDER_PREFIX = "__constants_";
  private static final int MIN_TOKEN_COUNT = 200;
  private static final int MIN_ROW_TOKEN_COUNT = 6000;

  /** The constants, and those that suffice for the type of their list. */
  record Constants(String all, String shortened) {}

  static AbbreviatedQuery abbreviateLists(Session session, String query) {
    List<String> tokens = ConstantLists.removeComments(session, query);
    List<String> words =
        IntStream.range(0, tokens.size()).mapToObj(index -> getWord(tokens, index)).toList();
    // Each constant of a PIVOT is a column.
    if (words.contains("pivot")
        || words.contains("pivot_wider")
        || query.contains(PLACEHOLDER_PREFIX)) {
      return new AbbreviatedQuery(query, tokens.size(), Map.of());
    }
    List<String> output = new ArrayList<>();
    Map<String, Constants> constantsByName = new HashMap<>();
    int index = 0;
    while (index < tokens.size()) {
      output.add(tokens.get(index++));
      if (!words.get(index - 1).equals("(") || !getWord(tokens, index - 2).equals("in")) {
        continue;
      }
      List<String> shortened = new ArrayList<>();
      int endIndex = ConstantLists.copyConstants(tokens, words, index, shortened);
      if (isAbbreviable(words.subList(index, endIndex), tokens.size())) {
        String name = PLACEHOLDER_PREFIX + constantsByName.size();
        // The last token of each is a comma.
        constantsByName.put(
            name,
            new Constants(
                String.join("", tokens.subList(index, endIndex - 1)),
                String.join("", shortened.subList(0, shortened.size() - 1))));
        output.add(name);
        index = endIndex - 1;
      }
    }
    return new AbbreviatedQuery(String.join("", output), output.size(), constantsByName);
  }

  /** The nulls and strings in a list of rows need corrections. */
  private static boolean isAbbreviable(List<String> words, int queryTokenCount) {
    if (words.size() < MIN_TOKEN_COUNT || !words.getFirst().equals("(")) {
      return words.size() >= MIN_TOKEN_COUNT;
    }
    return words.size() >= MIN_ROW_TOKEN_COUNT
        && !words.contains("null")
        && (queryTokenCount > SyntaxTrees.MAX_TOKEN_COUNT
            || words.stream().noneMatch(word -> word.startsWith("'")));
  }

  static boolean isPlaceholder(JsonNode expression) {
    return expression.at("/column_names/0").asText().startsWith(PLACEHOLDER_PREFIX);
  }

  /** Returns a rewrite of this query with its constants, or unless {@code isComplete} with some. */
  String expandLists(Session session, String rewrite, boolean isComplete) {
    if (constantsByName.isEmpty()) {
      return rewrite;
    }
    return session.splitTokens(rewrite).stream()
        .map(token -> {
          Constants constants = constantsByName.get(token.strip());
          return constants == null ? token : isComplete ? constants.all() : constants.shortened();
        })
        .collect(Collectors.joining());
  }
}
