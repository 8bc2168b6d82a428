package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.table.api.StatementSet;
import org.apache.flink.table.api.TableEnvironment;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sink table equals the batch result of its query, or the query is refused. */
@ExtendWith(FlinkTestCluster.Resolver.class)
@Timeout(300)
class FlinkGeneratedQueryTest {
  private static final Pattern SOURCE_REFERENCE = Pattern.compile("\\$source");
  private static final String VERSION_OPTION = "'version_column' = 'version'";

  private final FlinkTestCluster cluster;
  private final TableEnvironment streaming;
  private final TableEnvironment batch;
  private final Random random = new Random(Long.getLong("seed", 1));
  private final String prefix = "q" + UUID.randomUUID().toString().substring(0, 8);
  private final Table source;
  private int consumerCount;
  private String sinkHint = "";

  FlinkGeneratedQueryTest(FlinkTestCluster cluster) {
    this.cluster = cluster;
    streaming =
        cluster.createEnvironment(
            "streaming",
            Map.of("execution.checkpointing.interval", "200 ms", "restart-strategy.type", "none"));
    batch = cluster.createEnvironment("batch", Map.of("parallelism.default", "1"));
    for (String name : List.of(prefix, prefix + "_constant")) {
      batch.executeSql(
          ("CREATE TABLE %s (id INT PRIMARY KEY NOT ENFORCED, group_id INT NOT NULL,"
                  + " label STRING NOT NULL, version INT NOT NULL, amount BIGINT)"
                  + " WITH ('bucket_count' = '2')")
              .formatted(name));
    }
    source = cluster.client.openTable(prefix);
    cluster.commitRows(
        prefix + "_constant",
        IntStream.range(0, GeneratedQuery.KEY_COUNT)
            .filter(id -> id % 4 != 0)
            .mapToObj(id -> List.of(id, 0, "sent", id % 3, 2 * id))
            .toArray(List<?>[]::new));
  }

  /** Versions rise, fall and repeat. */
  private long commitRandomChanges() {
    List<Field> fields = new ArrayList<>(source.getSchema().getFields());
    fields.add(Field.notNullable("_op", ArrowType.Utf8.INSTANCE));
    List<List<?>> changes =
        Stream.<List<?>>generate(() ->
                Arrays.asList(
                    random.nextInt(GeneratedQuery.KEY_COUNT),
                    random.nextInt(GeneratedQuery.GROUP_COUNT),
                    GeneratedQuery.LABELS.get(random.nextInt(GeneratedQuery.LABELS.size())),
                    random.nextInt(3),
                    random.nextInt(8) == 0 ? null : random.nextInt(100),
                    random.nextInt(5) == 0 ? "D" : "U"))
            .limit(30)
            .toList();
    try (TableWriter writer = source.openWriter();
        VectorSchemaRoot rows =
            ArrowValues.createBatch(new Schema(fields), changes, cluster.client.getAllocator())) {
      return writer.commitRows(rows).snapshotId();
    }
  }

  /** Creates a table in which another writer has set some notes, or a row of a high version. */
  private String createSink(String name, GeneratedQuery query, String options) {
    batch.executeSql(
        ("CREATE TABLE %s (id INT, label STRING, version INT, amount BIGINT, note STRING,"
                + " PRIMARY KEY (%s) NOT ENFORCED) WITH ('bucket_count' = '1', %s)")
            .formatted(name, query.primaryKey(), options));
    String label = query.primaryKey().contains("label") ? "lost" : null;
    if (options.contains(VERSION_OPTION)) {
      cluster.commitRows(name, Arrays.asList(1, label, 1000, null, "newer"));
    } else if (options.contains("partial_update")) {
      cluster.commitRows(
          name,
          IntStream.range(0, GeneratedQuery.KEY_COUNT / 2)
              .mapToObj(index -> Arrays.asList(2 * index, label, null, null, "other writer"))
              .toArray(List<?>[]::new));
    }
    return name;
  }

  private String formatBatchInsert(String sink, GeneratedQuery query) {
    return "INSERT INTO %s (id, label, version, amount) %s"
        .formatted(sink, query.sql().replace("$source", prefix))
        .replace("$constant", prefix + "_constant");
  }

  /** Gives each reference to the source a consumer, which shows its progress. */
  private String formatStreamingInsert(String sink, GeneratedQuery query) {
    return "INSERT INTO %s %s (id, label, version, amount) %s %s"
        .formatted(
            sink,
            sinkHint,
            SOURCE_REFERENCE
                .matcher(query.sql())
                .replaceAll(_ ->
                    "%s /*+ OPTIONS('scan.consumer' = 'c%d') */"
                        .formatted(prefix, consumerCount++)),
            query.needsConflictClause() ? "ON CONFLICT DO DEDUPLICATE" : "")
        .replace("$constant", prefix + "_constant");
  }

  private void awaitCheckpointedSnapshot(JobClient job, long snapshotId)
      throws InterruptedException {
    FlinkTestCluster.waitUntil(
        job,
        () ->
            source.listConsumers().stream()
                    .filter(consumer -> consumer.snapshotId() >= snapshotId)
                    .count()
                == consumerCount);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'merge_rule' = 'last_write'",
        "'merge_rule' = 'version', " + VERSION_OPTION,
        "'merge_rule' = 'partial_update'"
      })
  void writesBatchResultOfEachQuery(String options) throws Exception {
    assertBatchResults(generateQueries(options), options);
  }

  @ParameterizedTest
  @ValueSource(strings = {"last_write", "partial_update"})
  void writesBatchResultOfEachQueryThatNeedsNoBeforeImages(String rule) throws Exception {
    String options = "'merge_rule' = '%s'".formatted(rule);
    sinkHint = "/*+ OPTIONS('sink.before-images' = 'false') */";
    List<GeneratedQuery> queries = generateQueries(options);
    List<GeneratedQuery> acceptedQueries = new ArrayList<>();
    for (int index = 0; index < queries.size(); index++) {
      GeneratedQuery query = queries.get(index);
      try {
        streaming.explainSql(
            formatStreamingInsert(createSink(prefix + index, query, options), query));
        acceptedQueries.add(query);
      } catch (RuntimeException e) {
        assertThat(e).hasStackTraceContaining("needs before-images");
        assertThat(query.sql()).containsAnyOf(" JOIN ", " IN (SELECT ", "CAST(row_index");
      }
    }
    consumerCount = 0;

    assertBatchResults(acceptedQueries, options);
  }

  private List<GeneratedQuery> generateQueries(String options) {
    random.setSeed(random.nextLong() + options.hashCode());
    return GeneratedQuery.generateQueries(random).stream()
        .filter(query -> !query.needsConflictClause() || !options.contains(VERSION_OPTION))
        .toList();
  }

  static Stream<Map<String, String>> listPlannerSettings() {
    return Stream.of(
        Map.of(),
        Map.of(
            "table.optimizer.multi-join.enabled",
            "true",
            "table.exec.sink.upsert-materialize",
            "FORCE",
            "table.exec.mini-batch.enabled",
            "true",
            "table.exec.mini-batch.allow-latency",
            "100 ms",
            "table.exec.mini-batch.size",
            "1000"));
  }

  @ParameterizedTest
  @MethodSource("listPlannerSettings")
  void writesBatchResultOfEachJoinAndRank(Map<String, String> settings) throws Exception {
    settings.forEach(streaming.getConfig()::set);
    List<GeneratedQuery> queries = new ArrayList<>(GeneratedQuery.generateJoins(random));
    queries.addAll(GeneratedQuery.generateRanks(random));
    assertBatchResults(queries, "'merge_rule' = 'last_write'");
  }

  private void assertBatchResults(List<GeneratedQuery> queries, String options) throws Exception {
    StatementSet streamingInserts = streaming.createStatementSet();
    StatementSet batchInserts = batch.createStatementSet();
    for (int index = 0; index < queries.size(); index++) {
      GeneratedQuery query = queries.get(index);
      streamingInserts.addInsertSql(
          formatStreamingInsert(createSink(prefix + "_actual" + index, query, options), query));
      batchInserts.addInsertSql(
          formatBatchInsert(createSink(prefix + "_expected" + index, query, options), query));
    }

    long snapshotId = commitRandomChanges();
    JobClient job = streamingInserts.execute().getJobClient().orElseThrow();
    for (int commitCount : List.of(1, 5, 1, 3)) {
      awaitCheckpointedSnapshot(job, snapshotId);
      for (int index = 0; index < commitCount; index++) {
        snapshotId = commitRandomChanges();
      }
    }
    awaitCheckpointedSnapshot(job, snapshotId);
    cluster.stopWithSavepoint(job);
    batchInserts.execute().await();

    assertSoftly(softly -> {
      for (int index = 0; index < queries.size(); index++) {
        softly
            .assertThat(cluster.scanRows(prefix + "_actual" + index))
            .as("%s", queries.get(index))
            .isNotEmpty()
            .containsExactlyInAnyOrderElementsOf(cluster.scanRows(prefix + "_expected" + index));
      }
    });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'merge_rule' = 'first_row'",
        "'merge_rule' = 'aggregation', 'aggregate.amount' = 'max'"
      })
  void refusesEachQueryUnderRuleWithoutRetractions(String options) {
    List<GeneratedQuery> queries = GeneratedQuery.generateQueries(random);
    for (int index = 0; index < queries.size(); index++) {
      GeneratedQuery query = queries.get(index);
      String insert = formatStreamingInsert(createSink(prefix + index, query, options), query);
      assertThatThrownBy(() -> streaming.executeSql(insert))
          .hasStackTraceContaining("doesn't support consuming update");
    }
  }
}
