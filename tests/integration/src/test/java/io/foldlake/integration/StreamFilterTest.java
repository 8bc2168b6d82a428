package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.ChangelogBatch;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.Filter;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableScanner;
import io.foldlake.client.TableWriter;
import io.foldlake.node.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random filtered streams over a random history, each folded and compared with filtered scans. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StreamFilterTest {
  private static final String NAME = "filtered";
  private static final int BUCKET_COUNT = 4;
  private static final List<Field> FIELDS =
      List.of(
          Field.notNullable("id", new ArrowType.Int(64, true)),
          Field.nullable("count", new ArrowType.Int(32, true)),
          Field.nullable("status", ArrowType.Utf8.INSTANCE),
          Field.nullable("weight", new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE)),
          Field.nullable("charge", new ArrowType.Decimal(30, 2, 128)));

  /** The values of each column. They are few, so that many updates leave a column unchanged. */
  private static final List<List<Object>> VALUES =
      List.of(
          IntStream.range(0, 60).<Object>mapToObj(id -> id).toList(),
          List.of(-1, 0, 7),
          List.of("", "late", "lost"),
          List.of(-0.0, 0.0, 2.5, Double.NaN),
          List.of("-0.01", "0.00", "100000000000000000000.00"));

  private LocalCluster cluster;
  private FoldlakeClient client;
  private Table table;
  private long endSnapshotId;

  private static <T> T chooseValue(Random random, List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  @BeforeAll
  void commitHistory(@TempDir Path directory) throws IOException {
    cluster = LocalCluster.startCluster(directory, 3);
    client = FoldlakeClient.connectTo(cluster.getEndpoints().getFirst());
    table = client.createTable(NAME, new Schema(FIELDS), List.of("id"), BUCKET_COUNT, Map.of());
    Schema changeSchema =
        new Schema(
            Stream.concat(
                    FIELDS.stream(), Stream.of(Field.notNullable("_op", ArrowType.Utf8.INSTANCE)))
                .toList());
    Random random = new Random(1);
    try (TableWriter writer = table.openWriter()) {
      for (int commit = 0; commit < 24; commit++) {
        List<List<Object>> rows =
            Stream.generate(() -> generateChange(random)).limit(random.nextInt(1, 50)).toList();
        try (VectorSchemaRoot batch =
            ArrowValues.createBatch(changeSchema, rows, client.getAllocator())) {
          var _ = writer.commitRowsAsync(batch);
        }
        if (commit % 3 == 2) {
          writer.awaitCommits();
        }
      }
    }
    endSnapshotId = table.describeTable().snapshotId();
  }

  @AfterAll
  void stopCluster() {
    client.close();
    cluster.close();
  }

  private static List<Object> generateChange(Random random) {
    List<Object> row = new ArrayList<>();
    VALUES.forEach(values ->
        row.add(!row.isEmpty() && random.nextInt(5) == 0 ? null : chooseValue(random, values)));
    row.add(random.nextInt(6) == 0 ? "D" : "U");
    return row;
  }

  private static Filter generateFilter(Random random) {
    int column = random.nextInt(FIELDS.size());
    String operator =
        chooseValue(
            random, List.of("=", "!=", "<", "<=", ">", ">=", "in", "is_null", "is_not_null"));
    List<Object> operands =
        List.of(chooseValue(random, VALUES.get(column)), chooseValue(random, VALUES.get(column)));
    return new Filter(
        FIELDS.get(column).getName(),
        operator,
        operator.startsWith("is_") ? null : operator.equals("in") ? operands : operands.getFirst());
  }

  private static String formatRow(VectorSchemaRoot rows, int index, List<String> columns) {
    return columns.stream()
        .map(name -> ArrowValues.readValue(rows.getVector(name), index))
        .toList()
        .toString();
  }

  /** Returns the sorted rows of a scan with the selection of {@code request}. */
  private List<String> scanRows(ChangelogRequest request, long snapshotId) {
    List<String> rows = new ArrayList<>();
    try (TableScanner scanner =
        table.openScanner(
            ScanRequest.ALL_ROWS
                .withSnapshotId(snapshotId)
                .withColumns(request.columns())
                .withBuckets(request.buckets())
                .withFilters(request.filters()))) {
      for (VectorSchemaRoot batch; (batch = scanner.readBatch()) != null; ) {
        for (int index = 0; index < batch.getRowCount(); index++) {
          rows.add(formatRow(batch, index, request.columns()));
        }
      }
    }
    Collections.sort(rows);
    return rows;
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 30));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void foldsToFilteredScanAtEverySnapshot(int seed) {
    ChangelogRequest request = generateRequest(seed);
    try (ChangelogReader reader = table.openChangelogReader(request)) {
      checkFolds(request, reader);
    }
  }

  /** Streams without an end stay open, so those on one gateway share its decoded columns. */
  @Test
  void foldsWhileStreamsShareDecodedColumns() {
    List<ChangelogReader> readers = new ArrayList<>();
    try {
      for (int seed = 100; seed < 112; seed++) {
        ChangelogRequest request = generateRequest(seed).withEndSnapshotId(null);
        readers.add(table.openChangelogReader(request));
        checkFolds(request, readers.getLast());
      }
    } finally {
      readers.forEach(ChangelogReader::close);
    }
  }

  /** There are more streams than gateways, so some share their results. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void foldsWhileStreamsShareFilter(int seed) {
    ChangelogRequest request = generateRequest(seed).withEndSnapshotId(null);
    List<ChangelogReader> readers =
        Stream.generate(() -> table.openChangelogReader(request)).limit(4).toList();
    try {
      checkFolds(request, readers.getLast());
    } finally {
      readers.forEach(ChangelogReader::close);
    }
  }

  private ChangelogRequest generateRequest(int seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    return ChangelogRequest.startAfter(random.nextInt(3))
        .withEndSnapshotId(endSnapshotId)
        .withColumns(FIELDS.stream().map(Field::getName).filter(_ -> random.nextBoolean()).toList())
        .withBuckets(random.nextBoolean() ? null : List.of(0, 2, 3))
        .withFilters(
            Stream.generate(() -> generateFilter(random))
                .limit(chooseValue(random, List.of(0, 1, 1, 1, 2)))
                .toList())
        .withSkipUnchangedUpdates(random.nextBoolean());
  }

  private void checkFolds(ChangelogRequest request, ChangelogReader reader) {
    List<String> folded = scanRows(request, request.afterSnapshotId());
    while (reader.getPosition() < endSnapshotId) {
      ChangelogBatch batch = reader.readBatch();
      foldBatch(batch.rows(), request, folded);
      if (batch.isEndOfSnapshot()) {
        Collections.sort(folded);
        assertThat(folded)
            .as("snapshotId=%d of %s", batch.snapshotId(), request)
            .isEqualTo(scanRows(request, batch.snapshotId()));
      }
    }
  }

  private static void foldBatch(
      VectorSchemaRoot batch, ChangelogRequest request, List<String> folded) {
    String beforeImage = null;
    for (int index = 0; index < batch.getRowCount(); index++) {
      String kind = (String) ArrowValues.readValue(batch.getVector("_kind"), index);
      String row = formatRow(batch, index, request.columns());
      assertThat(kind.equals("+U"))
          .as("+U, and nothing else, follows -U")
          .isEqualTo(beforeImage != null);
      if (request.skipsUnchangedUpdates()) {
        assertThat(row).isNotEqualTo(beforeImage);
      }
      assertThat(kind.startsWith("+") ? folded.add(row) : folded.remove(row))
          .as("%s %s applies", kind, row)
          .isTrue();
      beforeImage = kind.equals("-U") ? row : null;
    }
    assertThat(beforeImage).as("a before-image at the end of a batch").isNull();
  }

  /** A client resumes inside a snapshot by skipping the number of rows that it has. */
  @Test
  void sendsSameRowOrderFromEveryGateway() throws Exception {
    Set<List<List<Object>>> replies = new HashSet<>();
    for (String endpoint : cluster.getEndpoints()) {
      try (StockFlightClient stock = new StockFlightClient(endpoint)) {
        replies.add(
            stock
                .readStream(
                    "{'op': 'changes', 'table': '%s', 'after_snapshot_id': 0, 'end_snapshot_id': %d, 'columns': ['id', 'count'], 'filter': [['status', '>', '']], 'skip_unchanged_updates': true}"
                        .formatted(NAME, endSnapshotId))
                .rows());
      }
    }

    assertThat(replies).hasSize(1);
    assertThat(replies.iterator().next().stream().map(row -> row.get(2)))
        .contains("+I", "-U", "+U", "-D");
  }
}
