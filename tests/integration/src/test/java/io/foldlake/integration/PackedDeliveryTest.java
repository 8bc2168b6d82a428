package io.foldlake.integration;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.Filter;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import io.foldlake.node.LocalCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.extension.UuidType;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares the streams of the Java client, which requests packed buffers, with those of a stock
 * Flight client.
 */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PackedDeliveryTest {
  private static final int COMMIT_ROW_COUNT = 400;
  private static final String SENT_BYTES = "gateway_sent_bytes";
  private static final String CONVERTED_BYTES = "gateway_converted_changelog_bytes";

  private record GeneratedColumn(Field field, Function<Random, Object> generator) {
    GeneratedColumn(String name, ArrowType type, Function<Random, Object> generator) {
      this(Field.nullable(name, type), generator);
    }
  }

  private static final List<GeneratedColumn> COLUMNS =
      List.of(
          new GeneratedColumn("flag", ArrowType.Bool.INSTANCE, Random::nextBoolean),
          new GeneratedColumn("tiny", new ArrowType.Int(8, true), random -> random.nextInt(-9, 9)),
          new GeneratedColumn("small", new ArrowType.Int(16, true), random -> random.nextInt(999)),
          new GeneratedColumn(
              "count", new ArrowType.Int(32, true), random -> -random.nextInt(9999)),
          new GeneratedColumn(
              "ratio",
              new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE),
              Random::nextFloat),
          new GeneratedColumn(
              "weight",
              new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE),
              random -> random.nextInt(99_999) / 100.0),
          new GeneratedColumn(
              "charge",
              new ArrowType.Decimal(30, 2, 128),
              random -> new BigDecimal(new BigInteger(70, random).negate(), 2)),
          new GeneratedColumn(
              "day",
              new ArrowType.Date(DateUnit.DAY),
              random -> LocalDate.ofEpochDay(random.nextInt(999))),
          new GeneratedColumn(
              "time",
              new ArrowType.Time(TimeUnit.MICROSECOND, 64),
              random -> LocalTime.ofSecondOfDay(random.nextInt(9999))),
          new GeneratedColumn(
              "instant",
              new ArrowType.Timestamp(TimeUnit.MILLISECOND, "UTC"),
              random -> Instant.ofEpochMilli(random.nextInt())),
          new GeneratedColumn("uuid", UuidType.INSTANCE, random -> new UUID(random.nextInt(), 7)),
          new GeneratedColumn(
              "status", ArrowType.Utf8.INSTANCE, random -> "é".repeat(random.nextInt(5))),
          new GeneratedColumn("code", ArrowType.Utf8.INSTANCE, random -> "c" + random.nextInt()),
          new GeneratedColumn(
              "text", ArrowType.Utf8.INSTANCE, random -> "word ".repeat(random.nextInt(60))),
          new GeneratedColumn(
              new Field(
                  "stops",
                  FieldType.nullable(ArrowType.List.INSTANCE),
                  List.of(
                      new Field(
                          "item",
                          FieldType.nullable(ArrowType.Struct.INSTANCE),
                          List.of(
                              Field.nullable("city", ArrowType.Utf8.INSTANCE),
                              Field.nullable("zone", new ArrowType.Int(64, true)))))),
              random ->
                  random
                      .ints(random.nextInt(4), 0, 50)
                      .mapToObj(zone -> Map.of("city", "city " + zone, "zone", zone))
                      .toList()));

  private static final Schema SCHEMA = createSchema();

  private LocalCluster cluster;
  private FoldlakeClient client;

  private static Schema createSchema() {
    List<Field> fields = new ArrayList<>();
    fields.add(Field.notNullable("id", new ArrowType.Int(64, true)));
    COLUMNS.forEach(column -> fields.add(column.field()));
    return new Schema(fields);
  }

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = LocalCluster.startCluster(directory, 1);
    String endpoint = cluster.getEndpoints().getFirst();
    client = FoldlakeClient.connectTo(endpoint);
  }

  @AfterAll
  void stopCluster() {
    client.close();
    cluster.close();
  }

  /** The rows that each reader received, and the increase of each counter of the node. */
  private record Delivery(List<List<String>> rowsByReader, Map<String, Long> counters) {}

  @Test
  void sendsStoredColumnsAndConvertsThemOnceForStockClients() throws Exception {
    ChangelogRequest all = ChangelogRequest.startAfter(0);
    ChangelogRequest some = all.withColumns(List.of("code", "id", "stops", "flag"));
    Delivery packed = deliverChanges("whole", List.of(all, some));
    assertThat(packed.counters()).containsEntry(CONVERTED_BYTES, 0L);
    assertThat(packed.rowsByReader().getFirst())
        .hasSize(7 * COMMIT_ROW_COUNT)
        .isEqualTo(readWithStockClient("whole", "'uncompressed':true"))
        .isEqualTo(readWithStockClient("whole", "'commit_time':true"));
    assertThat(packed.rowsByReader().getLast())
        .isEqualTo(readWithStockClient("whole", "'columns':['code','id','stops','flag']"));

    for (boolean isFirstReader : List.of(true, false)) {
      long convertedBytes = readCounters().get(CONVERTED_BYTES);
      assertThat(readWithStockClient("whole", "'packed':false"))
          .isEqualTo(packed.rowsByReader().getFirst());
      assertThat(readCounters().get(CONVERTED_BYTES) > convertedBytes).isEqualTo(isFirstReader);
    }
  }

  @Test
  void sendsFewerBytesPackedThanToStockClients() throws Exception {
    ChangelogRequest all = ChangelogRequest.startAfter(0);
    ChangelogRequest some = all.withColumns(List.of("code", "id", "stops", "flag"));
    Delivery packed =
        deliverChanges(
            "sizes",
            List.of(
                all, all, all, all, all.withCommitTime(true), some, some.withBuckets(List.of(1))));

    String columns = "'columns':['code','id','stops','flag']";
    List<String> ticketFields = new ArrayList<>(Collections.nCopies(4, "'packed':false"));
    ticketFields.addAll(List.of("'commit_time':true", columns, columns + ",'buckets':[1]"));
    long initialBytes = readCounters().get(SENT_BYTES);
    List<List<String>> stockRows = new ArrayList<>();
    for (String fields : ticketFields) {
      stockRows.add(readWithStockClient("sizes", fields));
    }
    long stockBytes = readCounters().get(SENT_BYTES) - initialBytes;

    assertThat(packed.rowsByReader()).isEqualTo(stockRows).noneMatch(List::isEmpty);
    assertThat(packed.counters().get(SENT_BYTES)).isPositive().isLessThan(stockBytes * 19 / 20);
  }

  @Test
  void encodesEachSelectionOfBucketsOnceForAllItsReaders() throws Exception {
    ChangelogRequest all = ChangelogRequest.startAfter(0);
    List<ChangelogRequest> job =
        List.of(all.withBuckets(List.of(0, 2, 3)), all.withBuckets(List.of(1)));
    Delivery single = deliverChanges("single", job);
    Delivery many =
        deliverChanges("many", Collections.nCopies(5, job).stream().flatMap(List::stream).toList());
    assertThat(many.counters().get(CONVERTED_BYTES))
        .isPositive()
        .isEqualTo(single.counters().get(CONVERTED_BYTES));
    assertThat(many.rowsByReader().subList(8, 10)).isEqualTo(single.rowsByReader());
    assertThat(single.rowsByReader().stream().flatMap(List::stream).sorted())
        .isEqualTo(readWithStockClient("single", "'packed':false").stream().sorted().toList());
    assertThat(single.rowsByReader().getLast())
        .isNotEmpty()
        .isEqualTo(readWithStockClient("single", "'buckets':[1]"));
  }

  @Test
  void sendsStoredBytesToReadersOfMostBucketsOrFewColumns() throws Exception {
    ChangelogRequest all = ChangelogRequest.startAfter(0);
    Delivery masked =
        deliverChanges(
            "masked",
            List.of(
                all.withBuckets(List.of(0, 2, 3)),
                all.withColumns(List.of("id", "tiny")).withBuckets(List.of(2))));

    assertThat(masked.counters()).containsEntry(CONVERTED_BYTES, 0L);
    assertThat(masked.rowsByReader())
        .noneMatch(List::isEmpty)
        .containsExactly(
            readWithStockClient("masked", "'buckets':[0,2,3]"),
            readWithStockClient("masked", "'columns':['id','tiny'],'buckets':[2]"));
  }

  @Test
  void convertsHalfOfTheBucketsOnlyIfReadersShareTheResult() throws Exception {
    ChangelogRequest half = ChangelogRequest.startAfter(0).withBuckets(List.of(0, 3));
    Delivery alone = deliverChanges("half_alone", List.of(half));
    Delivery pair = deliverChanges("half_pair", List.of(half, half));

    assertThat(alone.counters()).containsEntry(CONVERTED_BYTES, 0L);
    assertThat(pair.counters().get(CONVERTED_BYTES)).isPositive();
    List<String> expected = readWithStockClient("half_alone", "'buckets':[0,3]");
    assertThat(alone.rowsByReader()).noneMatch(List::isEmpty).containsExactly(expected);
    assertThat(pair.rowsByReader()).containsExactly(expected, expected);
  }

  @Test
  void encodesEachFilterOnceForAllItsReaders() throws Exception {
    ChangelogRequest all = ChangelogRequest.startAfter(0).withCommitTime(true);
    List<ChangelogRequest> requests =
        List.of(
            all.withFilters(List.of(new Filter("small", ">", 500))),
            all.withFilters(List.of(new Filter("small", ">", 900))),
            all.withFilters(List.of(new Filter("small", ">", 1000))),
            all.withFilters(List.of(new Filter("id", ">", -1))));
    Delivery alone = deliverChanges("alone", requests);
    Delivery pairs =
        deliverChanges(
            "pairs", Collections.nCopies(2, requests).stream().flatMap(List::stream).toList());
    Delivery many =
        deliverChanges(
            "fives", Collections.nCopies(5, requests).stream().flatMap(List::stream).toList());

    assertThat(many.rowsByReader().subList(16, 20)).isEqualTo(alone.rowsByReader());
    assertThat(alone.rowsByReader()).doesNotHaveDuplicates();
    assertThat(many.counters().get(CONVERTED_BYTES))
        .isGreaterThan(alone.counters().get(CONVERTED_BYTES))
        .isCloseTo(pairs.counters().get(CONVERTED_BYTES), withinPercentage(1));
  }

  /** Returns all changes of a table. {@code fields} are added to the ticket, in single quotes. */
  @SuppressWarnings("try") // The close methods of Flight declare InterruptedException.
  private List<String> readWithStockClient(String tableName, String fields) throws Exception {
    String ticket =
        "{'op':'changes','table':'%s','after_snapshot_id':0,'end_snapshot_id':%d,%s}"
            .formatted(tableName, client.openTable(tableName).describeTable().snapshotId(), fields)
            .replace('\'', '"');
    List<String> rows = new ArrayList<>();
    try (FlightClient flight =
            FlightClient.builder(
                    client.getAllocator(), new Location(cluster.getEndpoints().getFirst()))
                .build();
        FlightStream stream =
            flight.getStream(new Ticket(ticket.getBytes(StandardCharsets.UTF_8)))) {
      while (stream.next()) {
        appendRows(stream.getRoot(), rows);
      }
    }
    return rows;
  }

  private Map<String, Long> readCounters() {
    return client.describeNodes().getFirst().counters();
  }

  /** Commits the same changes to a new table each time, while {@code requests} are read live. */
  private Delivery deliverChanges(String tableName, List<ChangelogRequest> requests) {
    Map<String, Long> before = readCounters();
    Table table = client.createTable(tableName, SCHEMA, List.of("id"), 4, Map.of());
    List<ChangelogReader> readers =
        requests.stream().map(client.openTable(tableName)::openChangelogReader).toList();
    try {
      long snapshotId = commitChanges(table);
      List<List<String>> rows =
          readers.stream().map(reader -> readRows(reader, snapshotId)).toList();
      Map<String, Long> counters = new HashMap<>(readCounters());
      before.forEach((name, value) -> counters.merge(name, -value, Long::sum));
      return new Delivery(rows, counters);
    } finally {
      readers.forEach(ChangelogReader::close);
    }
  }

  /** Inserts rows and updates them several times, and returns the last snapshot. */
  private long commitChanges(Table table) {
    Random random = new Random(1);
    List<List<Object>> rows =
        IntStream.range(0, COMMIT_ROW_COUNT).mapToObj(id -> generateRow(id, random)).toList();
    long snapshotId = 0;
    try (TableWriter writer = table.openWriter()) {
      for (int commit = 0; commit < 4; commit++) {
        // An update changes a few columns, so that most equal those of its before-image.
        for (List<Object> row : rows) {
          List<Object> replacement = generateRow(0, random);
          random.ints(3, 1, row.size()).forEach(index -> row.set(index, replacement.get(index)));
        }
        try (VectorSchemaRoot batch =
            ArrowValues.createBatch(SCHEMA, rows, client.getAllocator())) {
          snapshotId = writer.commitRowsAsync(batch).join().snapshotId();
        }
      }
    }
    return snapshotId;
  }

  private static List<Object> generateRow(int id, Random random) {
    List<Object> row = new ArrayList<>(List.of(id * 1001L));
    COLUMNS.forEach(
        column -> row.add(random.nextInt(10) == 0 ? null : column.generator().apply(random)));
    return row;
  }

  private static List<String> readRows(ChangelogReader reader, long endSnapshotId) {
    List<String> rows = new ArrayList<>();
    while (reader.getPosition() < endSnapshotId) {
      appendRows(requireNonNull(reader.readBatch()).rows(), rows);
    }
    return rows;
  }

  private static void appendRows(VectorSchemaRoot batch, List<String> rows) {
    for (int row = 0; row < batch.getRowCount(); row++) {
      Map<String, ?> values = new LinkedHashMap<>(ArrowValues.readRow(batch, row));
      values.remove("_commit_time");
      rows.add(values.toString());
    }
  }
}
