package io.foldlake.sql;

import static io.foldlake.sql.SyntaxTrees.hasType;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Replaces reservoir samples with a sort by a random key. DuckDB rounds the number of replacements
 * for each input chunk, so its small samples hold only early rows, and its percentages keep too
 * many of the last rows.
 */
final class ReservoirSamples {
  private static final Pattern CANDIDATE = Pattern.compile("(?i)\\b(?:table)?sample\\b");

  private ReservoirSamples() {}

  /** Takes an admitted statement. Throws INVALID_ARGUMENT for a sample that cannot be replaced. */
  static String rewriteSamples(Session session, String statement) {
    if (!CANDIDATE.matcher(statement).find()) {
      return statement;
    }
    String query = StatementGuard.removeExplain(statement);
    List<String> shortenedTokens = ConstantLists.shortenLists(session, query);
    if (!SyntaxTrees.containsNode(
        StatementGuard.parseQueries(session, String.join("", shortenedTokens)),
        ReservoirSamples::hasReservoirSample)) {
      return statement;
    }
    if (session.splitTokens(query).size() <= SyntaxTrees.MAX_TOKEN_COUNT) {
      var trees = new SyntaxTrees(session);
      JsonNode tree = trees.parseQuery(query);
      SyntaxTrees.visitObjects(tree, node -> replaceSample(trees, node));
      String rewritten = trees.formatQueryExactly(tree);
      if (rewritten != null) {
        return statement.substring(0, statement.length() - query.length()) + rewritten;
      }
    }
    throw DefectGuard.createError(
        "a reservoir sample in this statement", "use ORDER BY random() LIMIT n");
  }

  private static boolean hasReservoirSample(JsonNode node) {
    return node.at("/sample/method").asText().equals("Reservoir");
  }

  /** USING SAMPLE belongs to a select node, and TABLESAMPLE to a source. Both precede WHERE. */
  private static void replaceSample(SyntaxTrees trees, ObjectNode node) {
    if (!hasReservoirSample(node)) {
      return;
    }
    JsonNode sample = node.path("sample");
    node.putNull("sample");
    ObjectNode source = hasType(node, "SELECT_NODE") ? node.withObjectProperty("from_table") : node;
    if (hasType(source, "JOIN")) {
      // A subquery would hide the names of the joined tables.
      throw DefectGuard.createError("a reservoir sample of a join", "move the join to a subquery");
    }
    if (hasType(source, "EMPTY")) {
      // A subquery needs a column beside the key.
      SyntaxTrees.replaceNode(
          source, trees.createSelect("FROM (SELECT 1 AS __sample_row)").path("from_table"));
    }
    ObjectNode keyedRows = createSubquery(trees, createKeySelect(trees, sample), source.deepCopy());
    ObjectNode sampledRows = createSubquery(trees, createLimitSelect(trees, sample), keyedRows);
    SyntaxTrees.replaceNode(source, sampledRows.put("alias", getSourceName(source)));
  }

  private static String getSourceName(JsonNode source) {
    String alias = source.path("alias").asText();
    return alias.isEmpty()
        ? source.path("table_name").asText(SyntaxTrees.getFunctionName(source.path("function")))
        : alias;
  }

  private static ObjectNode createSubquery(SyntaxTrees trees, ObjectNode select, JsonNode source) {
    select.set("from_table", source);
    ObjectNode subquery = trees.createSelect("FROM (SELECT 1)").withObjectProperty("from_table");
    subquery.withObjectProperty("subquery").set("node", select);
    return subquery;
  }

  private static ObjectNode createKeySelect(SyntaxTrees trees, JsonNode sample) {
    long seed = sample.path("seed").asLong(-1);
    return seed < 0
        ? trees.createSelect("SELECT *, random() AS __sample_key")
        : trees.createSelect(
            "SELECT *, hash(xor(hash($1), hash(row_number() OVER ()))) AS __sample_key",
            // A string, because the row whose number equals the seed would always have the smallest
            // key.
            trees.createString("seed " + seed));
  }

  private static ObjectNode createLimitSelect(SyntaxTrees trees, JsonNode sample) {
    JsonNode size = sample.at("/sample_size/value");
    return sample.path("is_percentage").asBoolean()
        ? trees.createSelect(
            "SELECT * EXCLUDE (__sample_key) QUALIFY row_number() OVER (ORDER BY __sample_key)"
                + " <= round(count(*) OVER () * $1::DOUBLE / 100)",
            trees.createString(size.asText()))
        : trees.createSelect(
            "SELECT * EXCLUDE (__sample_key) ORDER BY __sample_key LIMIT $1",
            trees.createInteger(size.asLong()));
  }
}
