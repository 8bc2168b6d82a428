package io.foldlake.integration;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.util.CollectionUtil;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Removes, adds and reorders the statements of a job between restores, and compares each table with
 * the batch result. {@code -DfirstSeed} and {@code -DseedCount} choose other jobs.
 */
@ExtendWith(FlinkTestCluster.Resolver.class)
@Timeout(300)
class FlinkJobEditTest {
  private static final int ROUND_COUNT = 4;
  private static final int KEY_COUNT = 40;
  private static final List<String> SOURCES = List.of("east", "west");

  /**
   * @param query has the columns {@code id} and one value, and names its sources as {@code $east}
   * @param keyFilter selects the statement's rows in {@code table}
   */
  private record Statement(String table, String column, String query, LongPredicate keyFilter) {
    Statement(String table, String column, String query) {
      this(table, column, query, key -> true);
    }
  }

  private static final String SUM = "SELECT MOD(id, 5), SUM(%s) FROM $east GROUP BY MOD(id, 5)";
  private static final List<Statement> STATEMENTS =
      List.of(
          new Statement("copied", "x", "SELECT id, x FROM $east"),
          new Statement("filtered", "x", "SELECT id, y FROM $east WHERE x > 30"),
          new Statement("other", "x", "SELECT id, x FROM $west"),
          new Statement("sums", "x", SUM.formatted("x")),
          new Statement("sums", "y", SUM.formatted("y")),
          new Statement("doubled", "x", SUM.formatted("x * 2")),
          new Statement("counts", "x", "SELECT x, COUNT(*) FROM $west GROUP BY x"),
          new Statement(
              "joined",
              "x",
              "SELECT e.id, e.x + w.y FROM $east AS e JOIN $west AS w ON e.id = w.id"),
          new Statement(
              "halves", "x", "SELECT id, x FROM $east WHERE MOD(id, 2) = 0", key -> key % 2 == 0),
          new Statement(
              "halves", "x", "SELECT id, y FROM $west WHERE MOD(id, 2) = 1", key -> key % 2 == 1),
          new Statement(
              "halves", "x", "VALUES (CAST(-1 AS BIGINT), CAST(7 AS BIGINT))", key -> key < 0));

  private final FlinkTestCluster cluster;
  private final Map<String, String> settings =
      new HashMap<>(
          Map.of("execution.checkpointing.interval", "100 ms", "restart-strategy.type", "none"));

  /** A statement without an entry shares its sources with the other such statements. */
  private final Map<Statement, String> consumers = new HashMap<>();

  /** The snapshot before the latest of each source, at which {@link #laggingStatement} stops. */
  private final Map<String, Long> earlierSnapshotIds = new HashMap<>();

  private Statement laggingStatement = STATEMENTS.getLast();
  private String prefix = "";

  FlinkJobEditTest(FlinkTestCluster cluster) {
    this.cluster = cluster;
  }

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("firstSeed", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("seedCount", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void equalsBatchResultsAfterEachEdit(int seed) throws Exception {
    Random random = new Random(seed * 7919L);
    prefix = "edit" + seed + "_";
    createTables();
    settings.put("pipeline.operator-chaining.enabled", String.valueOf(seed % 3 > 0));
    List<Statement> unused = new ArrayList<>(STATEMENTS);
    Collections.shuffle(unused, random);
    STATEMENTS.stream()
        .filter(statement -> random.nextInt(3) > 0)
        .forEach(statement -> consumers.put(statement, "c" + consumers.size()));
    List<Statement> statements = new ArrayList<>();
    IntStream.range(0, 5).forEach(index -> statements.add(unused.removeLast()));
    commitChanges(random);
    runJob(statements);

    for (int round = 0; round < ROUND_COUNT; round++) {
      commitChanges(random);
      List<Statement> edited = new ArrayList<>(statements);
      settings.put("parallelism.default", String.valueOf(1 + random.nextInt(2)));
      settings.put(
          "execution.state-recovery.ignore-unclaimed-state", String.valueOf(round % 2 == 0));
      laggingStatement = edited.get(random.nextInt(edited.size()));
      boolean sharesSource = false;
      if (round % 2 == 0) {
        edited.remove(random.nextInt(edited.size()));
      } else {
        Statement added = unused.removeLast();
        edited.add(random.nextInt(edited.size() + 1), added);
        sharesSource = !consumers.containsKey(added);
      }
      if (random.nextBoolean()) {
        Collections.shuffle(edited, random);
      }
      Map<Statement, Set<List<Object>>> earlierRows = readRows(edited);
      try {
        runJob(edited);
        statements.clear();
        statements.addAll(edited);
      } catch (CompletionException e) {
        if (!sharesSource) {
          throw new AssertionError(statements + " was edited to " + edited, e);
        }
        assertThat(e).hasStackTraceContaining("shares a source or a stateful operator");
        assertThat(readRows(edited)).isEqualTo(earlierRows);
        runJob(statements);
      }
    }
  }

  private void createTables() {
    TableEnvironment tables = cluster.createEnvironment("batch", Map.of());
    String create = "CREATE TABLE IF NOT EXISTS %s%s (id BIGINT PRIMARY KEY NOT ENFORCED, %s)";
    for (String source : SOURCES) {
      tables.executeSql(create.formatted(prefix, source, "x BIGINT NOT NULL, y BIGINT NOT NULL"));
    }
    for (Statement statement : STATEMENTS) {
      tables.executeSql(
          create.formatted(prefix, statement.table(), "x BIGINT, y BIGINT")
              + " WITH ('merge_rule' = 'partial_update', 'bucket_count' = '2')");
    }
  }

  private void commitChanges(Random random) {
    for (String source : SOURCES) {
      earlierSnapshotIds.put(source, commitRandomRows(source, random));
      commitRandomRows(source, random);
    }
  }

  private long commitRandomRows(String source, Random random) {
    return cluster.commitRows(
        prefix + source,
        random
            .ints(KEY_COUNT / 3, 0, KEY_COUNT)
            .mapToObj(key -> List.of(key, random.nextInt(100), 1000 + random.nextInt(1000)))
            .toArray(List<?>[]::new));
  }

  private String formatQuery(Statement statement, boolean isBatch) {
    String query = statement.query();
    for (String source : SOURCES) {
      List<String> options = new ArrayList<>(List.of("'scan.mode' = 'snapshot'"));
      if (consumers.containsKey(statement) && !isBatch) {
        options.add("'scan.consumer' = '" + consumers.get(statement) + "'");
      }
      if (consumers.containsKey(statement) && statement.equals(laggingStatement)) {
        options.add(
            "'scan.%ssnapshot-id' = '%d'"
                .formatted(isBatch ? "" : "stop-", earlierSnapshotIds.get(source)));
      }
      query =
          query.replace(
              "$" + source,
              prefix + source + " /*+ OPTIONS(" + String.join(", ", options) + ") */");
    }
    return query;
  }

  /** Runs the job until each statement has written its batch result, and takes a savepoint. */
  private void runJob(List<Statement> statements) throws Exception {
    TableEnvironment tables = cluster.createEnvironment("streaming", settings);
    var statementSet = tables.createStatementSet();
    for (Statement statement : statements) {
      statementSet.addInsertSql(
          "INSERT INTO %s%s /*+ OPTIONS('sink.disjoint-keys' = 'true') */ (id, %s) %s"
              .formatted(
                  prefix, statement.table(), statement.column(), formatQuery(statement, false)));
    }
    Map<Statement, Set<List<Object>>> expected =
        statements.stream().collect(toMap(statement -> statement, this::runBatchQuery));
    JobClient job = statementSet.execute().getJobClient().orElseThrow();
    try {
      FlinkTestCluster.waitUntil(job, () -> readRows(statements).equals(expected));
    } catch (AssertionError e) {
      job.cancel().join();
      assertThat(readRows(statements)).isEqualTo(expected);
      throw e;
    }
    cluster.awaitCheckpoints(job);
    settings.put("execution.state-recovery.path", cluster.stopWithSavepoint(job));
    assertThat(readRows(statements)).isEqualTo(expected);
  }

  private Set<List<Object>> runBatchQuery(Statement statement) {
    var rows =
        cluster
            .createEnvironment("batch", Map.of("parallelism.default", "1"))
            .executeSql(formatQuery(statement, true))
            .collect();
    return CollectionUtil.iteratorToList(rows).stream()
        .map(row -> List.<Object>of(row.<Number>getFieldAs(0).longValue(), row.getField(1)))
        .collect(toSet());
  }

  private Map<Statement, Set<List<Object>>> readRows(List<Statement> statements) {
    Map<Statement, Set<List<Object>>> rows = new HashMap<>();
    for (Statement statement : statements) {
      int columnIndex = statement.column().equals("x") ? 1 : 2;
      rows.put(
          statement,
          cluster.scanRows(prefix + statement.table()).stream()
              .filter(row -> statement.keyFilter().test((Long) row.getFirst()))
              .filter(row -> row.get(columnIndex) != null)
              .map(row -> List.of(row.getFirst(), row.get(columnIndex)))
              .collect(toSet()));
    }
    return rows;
  }
}
