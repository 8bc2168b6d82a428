package io.foldlake.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.TableWriter;
import io.foldlake.node.LocalCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.Types.MinorType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares a cluster's results for generated queries with PostgreSQL's. Each seed is one query. */
@Timeout(3600)
@EnabledIfSystemProperty(named = "postgresProgramDirectory", matches = ".+")
class SqlDifferentialTest {
  private static final Logger LOG = LoggerFactory.getLogger(SqlDifferentialTest.class);
  private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?([eE][-+]?\\d+)?");

  /** DuckDB has no common type for local nanoseconds and an instant in most operations. */
  private static final Pattern DOCUMENTED_REFUSAL =
      Pattern.compile("Binder Error: (?=.*TIMESTAMP_NS)(?=.*(WITH TIME ZONE|TIMESTAMPTZ_NS))");

  private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 600);
  private static final Map<String, Integer> ROW_COUNTS =
      Map.of("t_empty", 0, "t_small", 40, "t_medium", 3000, "t_other", 2200, "t_large", 100_000);
  private static final List<String> LABELS = List.of("", "b", "ab", "a label of over twelve bytes");
  private static final String POSTGRES_SETTINGS =
      "\\pset null null\n\\pset fieldsep ', '\nSET jit = off; SET work_mem = '128MB';\n";

  private static final int TYPED_ROW_COUNT = 300;

  /** A true condition that makes a statement need every macro, and its syntax tree a rewrite. */
  private static final String ALL_CORRECTIONS =
      """
      (SELECT median(n) = 1.5 AND regexp_matches(s, '(?:)a') AND strip_accents(s) = 'a'
        AND json_merge_patch(j, j) = j AND list_select(l, [1]) = list_where(l, [true])
        AND len(list_zip(l, l)) = 1 AND date_trunc('hour', now()) <= now()
        AND len(range(now(), now() + i, i)) = 1 AND least(i, i) = i
      FROM (SELECT 1.5 AS n, 'a' AS s, '{}'::JSON AS j, [{'a': 1}] AS l, INTERVAL '1 day' AS i) GROUP BY s, j, l, i)\
      """;

  @Test
  void matchesPostgresOnEveryType(@TempDir Path clusterDirectory, @TempDir Path postgresDirectory)
      throws IOException, SQLException {
    Path programDirectory = Path.of(System.getProperty("postgresProgramDirectory"));
    try (var cluster = LocalCluster.startCluster(clusterDirectory, 3, "--memory=4g");
        var postgres = new PostgresServer(programDirectory, postgresDirectory);
        var client = FoldlakeClient.connectTo(cluster.getEndpoints().getFirst());
        Connection connection =
            DriverManager.getConnection(SqlTest.formatJdbcUrl(cluster.getEndpoints().getFirst()))) {
      loadTypedTable(client, postgres);
      compareTypedQueries(connection, postgres);
    }
  }

  private static void compareTypedQueries(Connection connection, PostgresServer postgres)
      throws IOException {
    List<String> failures = new ArrayList<>();
    List<String> refusals = new ArrayList<>();
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      TypedQueryGenerator.Query query = new TypedQueryGenerator(seed).generateQuery();
      String setting = "SET TimeZone = '%s'; ".formatted(query.zone());
      String description = "%nseed=%d query=%s%s".formatted(seed, setting, query.duckDb());
      String[] expectedRows =
          postgres
              .runScript(POSTGRES_SETTINGS + setting + query.postgres())
              .lines()
              .toArray(String[]::new);
      try {
        String[] actualRows =
            SqlTest.runQuery(connection, setting + forceCorrections(query.duckDb(), seed))
                .toArray(String[]::new);
        int rowIndex =
            Arrays.mismatch(
                expectedRows,
                actualRows,
                (expected, actual) -> isEqualRow(expected, actual, query.isApproximate()) ? 0 : 1);
        if (rowIndex >= 0) {
          failures.add(
              "%s expected=%s actual=%s"
                  .formatted(
                      description,
                      describeRow(expectedRows, rowIndex),
                      describeRow(actualRows, rowIndex)));
        }
      } catch (SQLException e) {
        String message =
            String.valueOf(e.getMessage()).replaceFirst("(?s).*?(INVALID_ARGUMENT[^\n]*).*", "$1");
        (DOCUMENTED_REFUSAL.matcher(message).find() ? refusals : failures)
            .add(description + " error=" + message);
      }
    }
    LOG.info("query_count={} refused_count={} refusals={}", SEED_COUNT, refusals.size(), refusals);
    assertThat(failures).isEmpty();
    assertThat(refusals.size()).isLessThanOrEqualTo(SEED_COUNT / 20);
  }

  /** The corrections of one expression must not change another, so each odd seed has them all. */
  private static String forceCorrections(String query, int seed) {
    return seed % 2 == 0 ? query : "SELECT * FROM (%s) WHERE %s".formatted(query, ALL_CORRECTIONS);
  }

  private static boolean isEqualRow(String expectedRow, String actualRow, boolean isApproximate) {
    Comparator<String> comparator =
        (expected, actual) -> {
          if (!NUMBER.matcher(expected).matches() || !NUMBER.matcher(actual).matches()) {
            return expected.compareTo(actual);
          }
          var expectedNumber = new BigDecimal(expected);
          BigDecimal error = expectedNumber.subtract(new BigDecimal(actual)).abs();
          double tolerance = isApproximate ? 1e-12 * (1 + expectedNumber.abs().doubleValue()) : 0;
          return error.doubleValue() <= tolerance ? 0 : 1;
        };
    return Arrays.equals(expectedRow.split(", ", -1), actualRow.split(", ", -1), comparator);
  }

  private static void loadTypedTable(FoldlakeClient client, PostgresServer postgres)
      throws IOException {
    var random = new Random(1);
    List<List<?>> rows = new ArrayList<>();
    var script = new StringBuilder("CREATE TABLE typed (id BIGINT");
    TypedColumn.COLUMNS.forEach(
        column -> script.append(", " + column.name() + " " + column.postgresType()));
    script.append(");\nCOPY typed FROM STDIN (NULL 'null');\n");
    for (int id = 0; id < TYPED_ROW_COUNT; id++) {
      List<Object> row = new ArrayList<>(List.of(id));
      script.append(id);
      for (TypedColumn column : TypedColumn.COLUMNS) {
        String value = random.nextInt(8) == 0 ? null : column.pickValue(random, id);
        row.add(
            value != null && column.family() == TypedColumn.Family.BINARY
                ? value.getBytes(UTF_8)
                : value);
        script.append('\t').append(value);
      }
      rows.add(row);
      script.append('\n');
    }
    postgres.runScript(script + "\\.\n");
    var schema =
        new Schema(
            Stream.concat(
                    Stream.of(Field.nullable("id", MinorType.BIGINT.getType())),
                    TypedColumn.COLUMNS.stream().map(TypedColumn::createField))
                .toList());
    try (TableWriter writer =
            client.createTable("typed", schema, List.of("id"), 6, Map.of()).openWriter();
        VectorSchemaRoot batch = ArrowValues.createBatch(schema, rows, client.getAllocator())) {
      writer.commitRows(batch);
    }
  }

  @Test
  void matchesPostgresOnGeneratedQueries(
      @TempDir Path clusterDirectory, @TempDir Path postgresDirectory)
      throws IOException, SQLException {
    Path programDirectory = Path.of(System.getProperty("postgresProgramDirectory"));
    // This memory gives each query four threads.
    try (var cluster = LocalCluster.startCluster(clusterDirectory, 3, "--memory=4g");
        var postgres = new PostgresServer(programDirectory, postgresDirectory);
        var client = FoldlakeClient.connectTo(cluster.getEndpoints().getFirst());
        Connection connection =
            DriverManager.getConnection(SqlTest.formatJdbcUrl(cluster.getEndpoints().getFirst()))) {
      for (var table : ROW_COUNTS.entrySet()) {
        loadTable(client, postgres, table.getKey(), table.getValue());
      }
      compareQueries(connection, postgres);
    }
  }

  private static void compareQueries(Connection connection, PostgresServer postgres)
      throws IOException {
    List<String> failures = new ArrayList<>();
    int nonEmptyCount = 0;
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      SqlQueryGenerator.Sql query = new SqlQueryGenerator(seed).generateQuery();
      String[] expectedRows =
          postgres
              .runScript(POSTGRES_SETTINGS + query.postgres())
              .lines()
              .sorted()
              .toArray(String[]::new);
      String[] actualRows = readSortedRows(connection, forceCorrections(query.duckDb(), seed));
      int rowIndex = Arrays.mismatch(expectedRows, actualRows);
      if (rowIndex >= 0) {
        failures.add(
            "%nseed=%d expected=%s actual=%s query=%s"
                .formatted(
                    seed,
                    describeRow(expectedRows, rowIndex),
                    describeRow(actualRows, rowIndex),
                    query.duckDb()));
      }
      if (Arrays.stream(expectedRows).anyMatch(row -> !row.startsWith("0, "))) {
        nonEmptyCount++;
      }
    }
    assertThat(failures).isEmpty();
    assertThat(nonEmptyCount).isGreaterThanOrEqualTo(SEED_COUNT / 2);
  }

  private static String[] readSortedRows(Connection connection, String query) {
    try {
      return SqlTest.runQuery(connection, query).stream().sorted().toArray(String[]::new);
    } catch (SQLException e) {
      return new String[] {e.toString().replace(query, "")};
    }
  }

  private static String describeRow(String[] rows, int index) {
    return "(%s) of row_count=%d".formatted(index < rows.length ? rows[index] : "", rows.length);
  }

  /** Commits other values for some keys first, so that scans merge two runs. */
  private static void loadTable(
      FoldlakeClient client, PostgresServer postgres, String name, int rowCount)
      throws IOException {
    var schema =
        new Schema(
            SqlQueryGenerator.COLUMNS.stream()
                .map(column ->
                    Field.nullable(
                        column,
                        (column.equals("label") ? MinorType.VARCHAR : MinorType.BIGINT).getType()))
                .toList());
    List<List<?>> rows = generateRows(rowCount);
    try (TableWriter writer =
        client.createTable(name, schema, List.of("id"), 6, Map.of()).openWriter()) {
      for (List<List<?>> commit : List.of(generateRows(rowCount / 10), rows)) {
        try (VectorSchemaRoot batch =
            ArrowValues.createBatch(schema, commit, client.getAllocator())) {
          writer.commitRows(batch);
        }
      }
    }
    postgres.runScript(
        """
        CREATE TABLE %1$s (id BIGINT PRIMARY KEY, k BIGINT, low BIGINT, high BIGINT, kind BIGINT, label TEXT, amount BIGINT);
        COPY %1$s FROM STDIN (NULL 'null');
        %2$s\\.
        CREATE INDEX ON %1$s (k);
        ANALYZE %1$s;
        """
            .formatted(
                name,
                rows.stream()
                    .map(row ->
                        row.stream()
                            .map(String::valueOf)
                            .collect(Collectors.joining("\t", "", "\n")))
                    .collect(Collectors.joining())));
  }

  private static List<List<?>> generateRows(int rowCount) {
    var random = new Random(rowCount);
    return IntStream.range(0, rowCount)
        .<List<?>>mapToObj(id -> {
          int low = random.nextInt(2 * rowCount);
          return Arrays.<Object>asList(
              id,
              random.nextInt(20) == 0 ? null : random.nextInt(rowCount / 2),
              random.nextInt(20) == 0 ? null : low,
              random.nextInt(20) == 0 ? null : low + random.nextInt(5),
              random.nextInt(8) == 0 ? null : random.nextInt(9),
              random.nextInt(8) == 0 ? null : LABELS.get(random.nextInt(LABELS.size())),
              random.nextInt(3) == 0 ? null : random.nextInt(-5, 30));
        })
        .toList();
  }
}
