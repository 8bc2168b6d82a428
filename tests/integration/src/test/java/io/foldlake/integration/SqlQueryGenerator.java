package io.foldlake.integration;

import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates a deterministic query in DuckDB's and PostgreSQL's dialects. Every relation has the
 * same columns, so operators nest freely: the join key {@code k}, the interval from {@code low} to
 * {@code high}, the few values of {@code kind} and {@code label}, and the computed {@code amount}.
 */
final class SqlQueryGenerator {
  static final List<String> COLUMNS = List.of("id", "k", "low", "high", "kind", "label", "amount");

  private static final String ALL_COLUMNS = String.join(", ", COLUMNS);
  private static final String LEADING_COLUMNS = "x.id, x.k, x.low, x.high, x.kind, x.label";

  /** One query or fragment in both dialects. */
  record Sql(String duckDb, String postgres) {}

  /** The largest table that a relation may read, which bounds the time of nested loops. */
  private enum Size {
    SMALL,
    MEDIUM,
    LARGE
  }

  private final Random random;
  private int commonTableCount;

  SqlQueryGenerator(long seed) {
    // The first values of Random are similar for consecutive seeds.
    random = new Random(new Random(seed).nextLong());
  }

  /** Returns a query whose rows are compared without their order. */
  Sql generateQuery() {
    Size size = pickItem(Size.SMALL, Size.MEDIUM, Size.MEDIUM, Size.MEDIUM, Size.LARGE);
    Sql relation =
        random.nextInt(4) == 0
            ? generateIdiom(size)
            : generateRelation(size, 1 + random.nextInt(size == Size.LARGE ? 2 : 3));
    String checksum =
        "sum((coalesce(id, -1) * 31 + coalesce(k, -2) * 17 + coalesce(low, -3) * 13 + coalesce(high, -4) * 11"
            + " + coalesce(kind, -5) * 7 + coalesce(length(label), -6) * 5 + coalesce(amount, -7) * 3) % 1009)";
    return switch (random.nextInt(size == Size.LARGE ? 3 : 4)) {
      case 0 -> formatSql("SELECT count(*), %s FROM %s x", checksum, relation);
      case 1 -> formatSql("SELECT kind, count(*), %s FROM %s x GROUP BY kind", checksum, relation);
      case 2 ->
          formatSql("SELECT count(*), count(amount), sum(amount), max(k) FROM %s x", relation);
      default -> formatSql("SELECT * FROM %s x", relation);
    };
  }

  /**
   * Returns a deduplication or a search for unmatched rows, for which optimizers have own rules.
   */
  private Sql generateIdiom(Size size) {
    Sql table = generateRelation(size, 0);
    return formatSql(
        "(%s)",
        size == Size.LARGE
            ? generateQualify(table)
            : generateUnmatchedRows(table, generateRelation(size, 1), size));
  }

  private Sql generateRelation(Size size, int depth) {
    if (depth == 0) {
      return formatSql("%s", pickTable(size));
    }
    Sql input = generateRelation(size, depth - 1);
    int otherDepth = random.nextInt(depth);
    return formatSql(
        "(%s)",
        switch (random.nextInt(14)) {
          case 0 -> formatSql("SELECT * FROM %s x WHERE %s", input, generatePredicate("x"));
          case 1, 2, 3 -> generateJoin(input, generateRelation(size, otherDepth), size);
          case 4 -> generateWindow(input);
          case 5, 11 -> generateQualify(input);
          case 12 -> generateUnnest(input);
          case 6 -> generateAggregate(input);
          case 7, 8 -> generateSubquery(input, size, otherDepth);
          case 9 -> generateSetOperation(input, generateRelation(size, otherDepth));
          case 10 -> generateCommonTable(input, size);
          default -> generateFirstRows(input);
        });
  }

  private String pickTable(Size size) {
    return switch (size) {
      case SMALL -> random.nextInt(8) == 0 ? "t_empty" : "t_small";
      case MEDIUM ->
          random.nextInt(8) == 0 ? pickTable(Size.SMALL) : pickItem("t_medium", "t_other");
      case LARGE -> random.nextInt(5) == 0 ? pickTable(Size.MEDIUM) : "t_large";
    };
  }

  private String generatePredicate(String alias) {
    String column = alias + "." + pickNumberColumn();
    int constant = pickItem(0, 1, 2, 5, 20, 900, 4000);
    return switch (random.nextInt(12)) {
      case 0, 1 -> column + pickItem(" IS NULL", " IS NOT NULL");
      case 2, 3 -> "%s %s %d".formatted(column, pickComparison(), constant);
      case 4 ->
          "%s %s (%s)"
              .formatted(
                  column,
                  pickItem("IN", "NOT IN"),
                  pickItem("1, 2", "2, NULL", "0, 1, 3, 5, 8, 13, 21", "1, 2, 3, 4, 5, 6, NULL"));
      case 5 -> "%s %s 2 AND %d".formatted(column, pickItem("BETWEEN", "NOT BETWEEN"), constant);
      case 6 -> "coalesce(%s, 0) + 1 %s %d".formatted(column, pickComparison(), constant);
      case 7 -> alias + ".label " + pickItem("LIKE 'a%'", "<> 'b'", ">= 'ab'", "IS NULL", "= ''");
      case 8 -> "%s %s %s.kind".formatted(column, pickItem("IS DISTINCT FROM", "=", ">"), alias);
      case 9 -> "((%s) %s)".formatted(generatePredicate(alias), pickItem("IS NOT TRUE", "IS NULL"));
      default ->
          "%s(%s %s %s)"
              .formatted(
                  pickItem("", "NOT "),
                  generatePredicate(alias),
                  pickItem("AND", "OR"),
                  generatePredicate(alias));
    };
  }

  /** Returns a condition that matches a few rows of {@code y} for each row of {@code x}. */
  private String generateCondition(Size size) {
    String condition = pickItem("x.k = y.k", "x.k = y.k", "x.k = y.id", "x.id + 1 = y.k");
    if (size == Size.SMALL && random.nextInt(3) == 0) {
      condition =
          pickItem(
              "x.k IS NOT DISTINCT FROM y.k", "x.id > y.k + 25", "(x.k = y.k OR x.id = y.kind)");
    } else if (size != Size.LARGE && random.nextBoolean()) {
      condition = pickItem("x.low < y.high AND x.high > y.low", "x.low BETWEEN y.low AND y.high");
    }
    return condition
        + Stream.generate(() ->
                " AND "
                    + pickItem(
                        "x.kind %s y.kind".formatted(pickComparison()),
                        "abs(x.kind - y.kind) <= 2",
                        "coalesce(x.amount, 0) + y.kind > 3",
                        "x.id <> y.id",
                        "y.amount IS NULL",
                        generatePredicate("x"),
                        generatePredicate("y")))
            .limit(random.nextInt(3))
            .collect(Collectors.joining());
  }

  private Sql generateJoin(Sql left, Sql right, Size size) {
    String type = pickItem("INNER", "LEFT", "RIGHT", "FULL", "SEMI", "SEMI", "ANTI", "UNMATCHED");
    if (type.equals("UNMATCHED")) {
      return generateUnmatchedRows(left, right, size);
    }
    String condition = generateCondition(size);
    if (type.equals("SEMI") || type.equals("ANTI")) {
      return formatDialects(
          "SELECT * FROM %1$s x %4$s JOIN %2$s y ON %3$s",
          "SELECT * FROM %1$s x WHERE %5$s EXISTS (SELECT 1 FROM %2$s y WHERE %3$s)",
          left,
          right,
          condition,
          type,
          type.equals("ANTI") ? "NOT" : "");
    }
    String columns =
        "x.id, %s AS k, %2$s.low, %2$s.high, y.kind, x.label, %3$s AS amount"
            .formatted(
                pickItem("x.k", "y.k", "coalesce(x.k, y.k)"),
                pickItem("x", "y"),
                pickItem("x.amount", "y.amount", "coalesce(y.amount, 3)", "x.amount + y.id"));
    String filter = random.nextBoolean() ? "true" : generatePredicate(pickItem("x", "y"));
    String join = "SELECT %4$s FROM %1$s x %6$s JOIN %2$s y ON %3$s WHERE %5$s";
    // PostgreSQL has a FULL JOIN only on equalities.
    String fullJoin =
        "SELECT %4$s FROM %1$s x LEFT JOIN %2$s y ON %3$s WHERE %5$s UNION ALL SELECT %4$s FROM %2$s y"
            + " LEFT JOIN t_empty x ON false WHERE %5$s AND NOT EXISTS (SELECT 1 FROM %1$s x WHERE %3$s)";
    return formatDialects(
        join, type.equals("FULL") ? fullJoin : join, left, right, condition, columns, filter, type);
  }

  private Sql generateUnmatchedRows(Sql left, Sql right, Size size) {
    return formatSql(
        "SELECT x.* FROM %s x LEFT JOIN %s y ON %s%s WHERE y.%s IS NULL",
        left,
        right,
        generateCondition(size),
        pickItem("", " AND y.amount IS NULL"),
        pickItem("k", "k", "id"));
  }

  private Sql generateWindow(Sql input) {
    String partition =
        pickItem("PARTITION BY k", "PARTITION BY kind", "PARTITION BY label, kind", "");
    String aggregate =
        pickItem("sum(kind)", "count(amount)", "count(*)", "min(amount)", "max(low)");
    String window =
        switch (random.nextInt(5)) {
          case 0 -> "%s OVER (%s)".formatted(aggregate, partition);
          case 1 ->
              "%s OVER (%s ORDER BY %s)"
                  .formatted(
                      pickItem("rank()", "dense_rank()", aggregate), partition, generateSortKey());
          case 2 ->
              "%s OVER (PARTITION BY id %% 1000 ORDER BY %s %s BETWEEN 2 PRECEDING AND 1 FOLLOWING)"
                  .formatted(aggregate, generateSortKey(), pickItem("RANGE", "GROUPS"));
          case 3 ->
              "%s OVER (%s ORDER BY %s ROWS BETWEEN %s)"
                  .formatted(
                      pickItem(aggregate, "first_value(amount)", "nth_value(amount, 2)"),
                      partition,
                      generateTotalOrder(),
                      pickItem(
                          "2 PRECEDING AND CURRENT ROW",
                          "1 FOLLOWING AND 3 FOLLOWING",
                          "1 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW"));
          default ->
              "%s OVER (%s ORDER BY %s)"
                  .formatted(
                      pickItem("row_number()", "lag(amount)", "lead(amount, 2, id)", "ntile(7)"),
                      partition,
                      generateTotalOrder());
        };
    return replaceAmount(input, window);
  }

  /**
   * Selects only functions of the window's keys if its order has ties, so that any tied row gives
   * one result.
   */
  private Sql generateQualify(Sql input) {
    boolean hasTies = random.nextBoolean();
    return formatDialects(
        "SELECT %1$s FROM %2$s x QUALIFY %3$s %4$s",
        "SELECT %1$s FROM (SELECT *, %3$s AS row_rank FROM %2$s x) x WHERE row_rank %4$s",
        hasTies
            ? "k AS id, k, k AS low, k + 1 AS high, kind, CAST('a' AS VARCHAR) AS label, kind AS amount"
            : ALL_COLUMNS,
        hasTies
            ? formatSql(
                "(SELECT k, coalesce(amount, 4) %% 9 AS kind, amount AS sort_key FROM %s x)", input)
            : input,
        "%s OVER (PARTITION BY k ORDER BY %s)"
            .formatted(
                pickItem("row_number()", "row_number()", "row_number()", "rank()"),
                hasTies ? "sort_key" + pickDirection() : generateTotalOrder()),
        pickItem("= 1", "= 1", "= 1", "<= 2", "> 1"));
  }

  private Sql generateUnnest(Sql input) {
    return formatSql(
        "SELECT %s, %s AS amount FROM %s x %s",
        LEADING_COLUMNS,
        pickItem("z.item", "coalesce(z.item, x.kind)"),
        input,
        pickItem(
                ", unnest(%s) z(item)",
                ", unnest(%s) z(item) WHERE z.item <> x.kind",
                "LEFT JOIN unnest(%s) z(item) ON true")
            .formatted(
                pickItem(
                    "ARRAY[x.amount, x.kind]",
                    "CASE WHEN x.kind > 3 THEN ARRAY[x.amount, 1] END")));
  }

  private Sql generateAggregate(Sql input) {
    return formatSql(
        "SELECT min(id) AS id, k, min(low) AS low, min(low) + 2 AS high, count(%s) AS kind,"
            + " max(label) AS label, CAST(%s AS BIGINT) AS amount FROM %s x GROUP BY %s%s",
        pickItem("*", "kind", "DISTINCT kind"),
        pickItem(
            "max(amount)",
            "sum(amount)",
            "sum(DISTINCT kind)",
            "sum(kind + 1)",
            "sum(amount) FILTER (WHERE %s)".formatted(generatePredicate("x"))),
        input,
        pickItem("k", "k", "k, x.label", "ROLLUP (k)", "GROUPING SETS ((k), (x.kind))"),
        pickItem("", "", " HAVING count(*) > 1", " HAVING k IS NULL OR min(x.amount) < 5"));
  }

  private Sql generateSubquery(Sql input, Size size, int depth) {
    // PostgreSQL runs a correlated subquery for each row, so many rows need a table's index.
    Sql matches =
        formatSql(
            "FROM %s y WHERE %s",
            generateRelation(size, size == Size.SMALL ? depth : 0),
            generateCondition(size == Size.SMALL ? size : Size.LARGE));
    Sql smallRows =
        formatSql(
            "FROM %s y WHERE %s", generateRelation(Size.SMALL, depth), generatePredicate("y"));
    String negation = pickItem("", "NOT");
    String quantifier = pickComparison() + pickItem(" ANY", " ALL");
    String aggregate = pickItem("count(*)", "max(y.amount)", "coalesce(min(y.kind), 2)");
    Sql predicate =
        switch (random.nextInt(7)) {
          case 0 -> formatSql("%s EXISTS (SELECT 1 %s)", negation, matches);
          case 1 -> formatSql("x.kind %s IN (SELECT y.kind %s)", negation, matches);
          case 2 -> formatSql("x.kind %s (SELECT y.amount %s)", quantifier, matches);
          case 3 -> formatSql("x.kind %s (SELECT %s %s)", pickComparison(), aggregate, matches);
          case 4 -> formatSql("x.amount %s (SELECT y.kind %s)", quantifier, smallRows);
          case 5 ->
              formatSql("(x.kind, x.label) %s IN (SELECT y.kind, y.label %s)", negation, smallRows);
          default ->
              formatSql(
                  "x.k %s IN (SELECT y.k FROM %s y WHERE %s)",
                  negation, generateRelation(size, 0), generatePredicate("y"));
        };
    Sql firstMatches = formatSql("SELECT y.amount %s ORDER BY 1%s LIMIT", matches, pickDirection());
    return switch (random.nextInt(7)) {
      case 0 -> replaceAmount(input, formatSql("CAST(%s AS INTEGER)", predicate));
      case 1 -> replaceAmount(input, formatSql("(SELECT %s %s)", aggregate, matches));
      case 2 -> replaceAmount(input, formatSql("(%s 1)", firstMatches));
      case 3 ->
          formatSql(
              "SELECT %s, z.amount FROM %s x %s JOIN LATERAL (%s 2) z ON true",
              LEADING_COLUMNS, input, pickItem("INNER", "LEFT"), firstMatches);
      case 4 ->
          formatSql("SELECT * FROM %s x WHERE %s OR %s", input, predicate, generatePredicate("x"));
      default -> formatSql("SELECT * FROM %s x WHERE %s", input, predicate);
    };
  }

  private Sql generateSetOperation(Sql left, Sql right) {
    return formatSql(
        "SELECT %1$s FROM %2$s x %3$s %4$s SELECT %1$s FROM %5$s x WHERE %6$s",
        pickItem(
            ALL_COLUMNS,
            "k AS id, k, k AS low, k + 1 AS high, kind % 2 AS kind, label, k AS amount"),
        left,
        pickItem("UNION", "INTERSECT", "EXCEPT"),
        pickItem("", "ALL"),
        right,
        generatePredicate("x"));
  }

  /** Reads one common table twice, with different filters. */
  private Sql generateCommonTable(Sql input, Size size) {
    String name = "common_" + commonTableCount++;
    Sql left = formatSql("(SELECT * FROM %s x WHERE %s)", name, generatePredicate("x"));
    Sql right = formatSql("(SELECT * FROM %s x WHERE %s)", name, generatePredicate("x"));
    return formatSql(
        "WITH %s AS %s (SELECT * FROM %s x) %s",
        name,
        pickItem("", "MATERIALIZED", "NOT MATERIALIZED"),
        input,
        random.nextBoolean() ? generateJoin(left, right, size) : generateSetOperation(left, right));
  }

  private Sql generateFirstRows(Sql input) {
    return random.nextInt(3) == 0
        ? formatSql(
            "SELECT DISTINCT ON (k) * FROM %s x ORDER BY k, %s", input, generateTotalOrder())
        : formatSql(
            "SELECT * FROM %s x WHERE %s ORDER BY %s LIMIT %s OFFSET %s",
            input,
            pickItem("true", generatePredicate("x")),
            generateTotalOrder(),
            pickItem(1, 30, 2500),
            pickItem(0, 0, 7));
  }

  private static Sql replaceAmount(Sql input, Object expression) {
    return formatSql(
        "SELECT %s, CAST(%s AS BIGINT) AS amount FROM %s x", LEADING_COLUMNS, expression, input);
  }

  /** Returns an order in which only equal rows are tied. */
  private String generateTotalOrder() {
    return generateSortKey() + ", " + ALL_COLUMNS;
  }

  private String generateSortKey() {
    return pickNumberColumn() + pickDirection();
  }

  /** The dialects differ in the default order of nulls under DESC. */
  private String pickDirection() {
    return pickItem("", " NULLS LAST", " NULLS FIRST", " DESC NULLS LAST", " DESC NULLS FIRST");
  }

  private String pickNumberColumn() {
    return pickItem("id", "k", "low", "kind", "amount");
  }

  private String pickComparison() {
    return pickItem("=", "<>", "<", "<=", ">", ">=");
  }

  @SafeVarargs
  private <T> T pickItem(T... items) {
    return items[random.nextInt(items.length)];
  }

  private static Sql formatSql(String template, Object... arguments) {
    return formatDialects(template, template, arguments);
  }

  private static Sql formatDialects(
      String duckDbTemplate, String postgresTemplate, Object... arguments) {
    return new Sql(
        duckDbTemplate.formatted(selectDialect(arguments, Sql::duckDb)),
        postgresTemplate.formatted(selectDialect(arguments, Sql::postgres)));
  }

  private static Object[] selectDialect(Object[] arguments, Function<Sql, String> dialect) {
    return Stream.of(arguments)
        .map(argument -> argument instanceof Sql sql ? dialect.apply(sql) : argument)
        .toArray();
  }
}
