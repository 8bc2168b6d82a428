package io.foldlake.integration;

import java.util.List;
import java.util.Random;

/**
 * An updating query of the table {@code $source}, with the columns id, label, version and amount.
 * The source has the same columns and group_id, and its primary key is id.
 *
 * @param primaryKey the columns that are unique in the result
 * @param needsConflictClause whether Flink cannot derive that they are unique
 */
record GeneratedQuery(String sql, String primaryKey, boolean needsConflictClause) {
  /** Marks a query that the sink accepts only with {@code sink.before-images}. */
  static final String FILTERING_JOIN = "AND parent.amount > child.amount";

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
            "SELECT child.id, child.label, child.version, parent.amount FROM $source AS child %s JOIN (%s GROUP BY group_id) AS parent ON child.id = parent.id %s"
                .formatted(
                    chooseValue(random, "INNER", "LEFT"),
                    groups.replace("SUM(", "MAX("),
                    FILTERING_JOIN),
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
