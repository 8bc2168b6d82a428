package io.foldlake.integration;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * An updating query of the table {@code $source}, with the columns id, label, version and amount.
 * The source has the same columns and group_id, and its primary key is id. So has the table {@code
 * $constant}, which does not change.
 *
 * @param primaryKey the columns that are unique in the result
 * @param needsConflictClause whether Flink cannot derive that they are unique
 */
record GeneratedQuery(String sql, String primaryKey, boolean needsConflictClause) {
  static final int KEY_COUNT = 40;
  static final int GROUP_COUNT = 12;
  static final List<String> LABELS = List.of("sent", "late", "lost");

  /** Returns one query of each shape, with random predicates and aggregates. */
  static List<GeneratedQuery> generateQueries(Random random) {
    String rows = "SELECT id, label, version, amount FROM $source";
    String groups =
        "SELECT group_id AS id, MIN(label) AS label, %s AS version, SUM(amount) AS amount FROM $source"
            .formatted(
                chooseValue(random, "MAX(version)", "MIN(version)", "CAST(COUNT(*) AS INT)"));
    String ranks =
        "(SELECT *, ROW_NUMBER() OVER (PARTITION BY group_id ORDER BY version DESC, id) AS row_index FROM $source)";
    String join =
        "SELECT child.id, parent.label, child.version, parent.amount FROM $source AS child"
            + " %s JOIN (SELECT * FROM $source WHERE %s) AS parent ON child.%s = parent.id";
    return List.of(
        new GeneratedQuery(
            "SELECT child.id, child.label, child.version, parent.amount FROM $source AS child %s JOIN (%s GROUP BY group_id) AS parent ON child.id = parent.id AND parent.amount > child.amount"
                .formatted(chooseValue(random, "INNER", "LEFT"), groups.replace("SUM(", "MAX(")),
            "id",
            false),
        new GeneratedQuery(rows, "id", false),
        new GeneratedQuery(rows, "id, label", false),
        new GeneratedQuery(rows + " WHERE label = 'lost'", "id", false),
        new GeneratedQuery(rows + " WHERE " + generatePredicate(random), "id", false),
        new GeneratedQuery(rows + " WHERE " + generatePredicate(random), "id, label", false),
        new GeneratedQuery(
            rows
                + " WHERE id IN (SELECT group_id FROM $source WHERE %s)"
                    .formatted(generatePredicate(random)),
            "id",
            false),
        new GeneratedQuery(
            groups + " WHERE " + generatePredicate(random) + " GROUP BY group_id", "id", false),
        new GeneratedQuery(
            groups + " GROUP BY group_id HAVING COUNT(*) > " + random.nextInt(1, 4), "id", false),
        new GeneratedQuery(
            "SELECT group_id, label, version, amount FROM " + ranks + " WHERE row_index = 1",
            "id",
            false),
        new GeneratedQuery(
            "SELECT group_id, CAST(row_index AS STRING), version, amount FROM "
                + ranks
                + " WHERE row_index <= 2",
            "id, label",
            true),
        new GeneratedQuery(
            rows + " WHERE id NOT IN (SELECT group_id FROM $source WHERE amount > 50)",
            "id",
            false),
        new GeneratedQuery(
            rows + " WHERE label = 'lost' UNION ALL " + rows + " WHERE label = 'sent'", "id", true),
        new GeneratedQuery(rows + " ORDER BY version, id LIMIT 7", "id", true),
        new GeneratedQuery(
            join.formatted(chooseValue(random, "INNER", "LEFT"), generatePredicate(random), "id"),
            "id",
            false),
        new GeneratedQuery(
            join.formatted(
                chooseValue(random, "INNER", "LEFT"), generatePredicate(random), "group_id"),
            "id",
            true));
  }

  /** Returns a join of each type, without a filter that would make Flink request before-images. */
  static List<GeneratedQuery> generateJoins(Random random) {
    String rows = "SELECT id, label, version, amount FROM $source";
    String groups = "(SELECT group_id AS id, MAX(amount) AS amount FROM $source GROUP BY group_id)";
    String join =
        "SELECT a.id, a.label, a.version, b.amount FROM $source AS a %s JOIN %s AS b ON a.id = b.id";
    String keys =
        "SELECT id, 'sent', 0, 0 FROM (SELECT id FROM $constant %s SELECT id FROM $source)";
    String lookup =
        "SELECT a.id, b.label, a.version, a.amount FROM (SELECT *, PROCTIME() AS arrival FROM $source) AS a"
            + " %s JOIN $constant FOR SYSTEM_TIME AS OF a.arrival AS b ON a.group_id = b.id";
    List<GeneratedQuery> queries = new ArrayList<>();
    for (String sql :
        List.of(
            join.formatted("INNER", groups),
            join.formatted("LEFT", groups),
            join.formatted(chooseValue(random, "INNER", "LEFT"), "$constant")
                + " AND a.amount > b.amount",
            join.formatted("INNER", "$constant")
                + " JOIN $source AS c ON a.id = c.id AND c.amount < b.amount",
            "SELECT a.id, a.label, a.version, b.amount FROM $constant AS a LEFT JOIN $source AS b ON a.id = b.id",
            "SELECT b.id, b.label, b.version, a.amount FROM $source AS a RIGHT JOIN $constant AS b ON a.id = b.id",
            rows.replace("$source", "$constant") + " WHERE id IN (SELECT id FROM $source)",
            rows.replace("$source", "$constant")
                + " AS a WHERE NOT EXISTS (SELECT 1 FROM $source AS b WHERE a.id = b.id)",
            keys.formatted("EXCEPT"),
            keys.formatted("INTERSECT"),
            lookup.formatted("INNER"),
            lookup.formatted("LEFT") + " WHERE b.id IS NULL")) {
      queries.add(new GeneratedQuery(sql, "id", false));
    }
    queries.add(
        new GeneratedQuery(
            "SELECT COALESCE(a.id, b.id), a.label, 0, b.amount FROM $source AS a FULL JOIN $constant AS b ON a.id = b.id",
            "id",
            true));
    return queries;
  }

  /** Returns each form of a Top-N with its rank that the sink accepts. */
  static List<GeneratedQuery> generateRanks(Random random) {
    String order = chooseValue(random, "version DESC, id", "label, version, id");
    String ranks =
        " FROM (SELECT *, ROW_NUMBER() OVER (%s ORDER BY "
            + order
            + ") AS row_index FROM $source) WHERE row_index ";
    String global = ranks.formatted("");
    String grouped = ranks.formatted("PARTITION BY group_id");
    return List.of(
        new GeneratedQuery(
            "SELECT id, label, version, row_index" + global + "<= 20 AND id < 20", "amount", false),
        new GeneratedQuery(
            "SELECT id, label, version, row_index" + global + "BETWEEN 3 AND 9", "amount", false),
        new GeneratedQuery(
            "SELECT CAST(row_index AS INT), label, id, amount" + global + "<= 9", "id", true),
        new GeneratedQuery(
            "SELECT group_id, label, version, row_index" + grouped + "BETWEEN 2 AND 3",
            "id, amount",
            false),
        new GeneratedQuery("SELECT id, label, version, row_index" + grouped + "<= 2", "id", true),
        new GeneratedQuery(
            "SELECT group_id, MIN(label), MAX(id), SUM(row_index)"
                + global
                + "<= 9 GROUP BY group_id",
            "id",
            false));
  }

  /** Returns a predicate that Flink evaluates, so that it separates -U from +U. */
  private static String generatePredicate(Random random) {
    return chooseValue(
        random,
        "CAST(amount AS DOUBLE) > " + random.nextInt(20, 80),
        "label IN ('sent', 'lost')",
        "MOD(amount + version, 3) <> 0",
        "label LIKE 'l%' OR amount IS NULL");
  }

  private static String chooseValue(Random random, String... values) {
    return values[random.nextInt(values.length)];
  }
}
