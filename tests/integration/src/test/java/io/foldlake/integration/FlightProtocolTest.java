package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.integration.StockFlightClient.Reply;
import io.foldlake.node.LocalCluster;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Checks docs/using/protocol.md with a stock Flight client, writing through one gateway and reading
 * through another.
 */
@Timeout(120)
class FlightProtocolTest {
  private static final ArrowType INT64 = new ArrowType.Int(64, true);
  private static final Field ID = Field.notNullable("id", INT64);
  private static final Field VALUE = Field.nullable("value", ArrowType.Utf8.INSTANCE);
  private static final Field OPERATION = Field.nullable("_op", ArrowType.Utf8.INSTANCE);
  private static final Schema PAIRS = new Schema(List.of(ID, VALUE));
  private static final Schema PAIR_CHANGES = new Schema(List.of(ID, VALUE, OPERATION));
  private static final String COMMIT_MARKER = "{'commit':true}";
  private static final List<ArrowType> KEY_TYPES =
      List.of(
          ArrowType.Bool.INSTANCE,
          new ArrowType.Int(8, true),
          new ArrowType.Int(16, true),
          new ArrowType.Int(32, true),
          INT64,
          ArrowType.Utf8.INSTANCE,
          ArrowType.Binary.INSTANCE,
          new ArrowType.Date(DateUnit.DAY),
          new ArrowType.Decimal(18, 3, 128),
          new ArrowType.Decimal(38, 10, 128),
          new ArrowType.Timestamp(TimeUnit.SECOND, null),
          new ArrowType.Timestamp(TimeUnit.MILLISECOND, "+05:30"),
          new ArrowType.Timestamp(TimeUnit.MICROSECOND, "Europe/Dublin"),
          new ArrowType.Timestamp(TimeUnit.NANOSECOND, null));
  private static final AtomicInteger TABLE_COUNT = new AtomicInteger();

  private static LocalCluster cluster;
  private static StockFlightClient writer;
  private static StockFlightClient reader;

  private final Random random = new Random(1);
  private final String table = "'table':'t" + TABLE_COUNT.incrementAndGet() + "'";

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = LocalCluster.startCluster(directory, 3);
    writer = new StockFlightClient(cluster.getEndpoints().get(1));
    reader = new StockFlightClient(cluster.getEndpoints().get(2));
  }

  @AfterAll
  static void stopCluster() {
    writer.close();
    reader.close();
    cluster.close();
  }

  @Test
  void returnsEveryTypeBitForBitUnderCompositeKey() throws Exception {
    List<Field> keyFields =
        IntStream.range(0, KEY_TYPES.size())
            .mapToObj(index -> Field.notNullable("k" + index, KEY_TYPES.get(index)))
            .toList();
    List<Field> fields = new ArrayList<>(keyFields);
    Stream.concat(
            KEY_TYPES.stream(),
            Stream.of(FloatingPointPrecision.SINGLE, FloatingPointPrecision.DOUBLE)
                .map(ArrowType.FloatingPoint::new))
        .forEach(type -> fields.add(Field.nullable("v" + fields.size(), type)));
    Schema schema = new Schema(fields);
    createTable(
        schema,
        keyFields.reversed().stream()
            .map(field -> "'" + field.getName() + "'")
            .collect(Collectors.joining(",")),
        "");
    assertThat(reader.getSchema("{" + table + "}")).isEqualTo(schema);

    List<List<Object>> keys = Stream.generate(() -> generateRow(keyFields)).limit(2000).toList();
    List<Field> valueFields = fields.subList(keyFields.size(), fields.size());
    List<List<Object>> oldRows =
        keys.stream().map(key -> concatenateValues(key, generateRow(valueFields))).toList();
    List<List<Object>> newRows =
        keys.stream().map(key -> concatenateValues(key, generateRow(valueFields))).toList();
    long first = commitRows("", schema, oldRows).get("snapshot_id").asLong();
    long second = commitRows("", schema, newRows).get("snapshot_id").asLong();
    writer.runAction("run_maintenance", "{" + table + ",'task':'compact'}");

    assertThat(new HashSet<>(scanRows(",'snapshot_id':" + first)))
        .isEqualTo(new HashSet<>(oldRows));
    assertThat(new HashSet<>(scanRows(""))).isEqualTo(new HashSet<>(newRows));
    assertThat(
            reader
                .exchangeRows("{'op':'lookup'," + table + "}", new Schema(keyFields), List.of(keys))
                .rows())
        .isEqualTo(
            IntStream.range(0, keys.size())
                .mapToObj(index -> concatenateValues(newRows.get(index), createRow(index)))
                .toList());
    List<List<Object>> changes = readChanges(first, second, "").rows();
    Map<List<Object>, List<Object>> afterImages = new HashMap<>();
    for (int index = 0; index < changes.size(); index += 2) {
      assertThat(changes.get(index)).endsWith(createRow("-U", second, 0).toArray());
      assertThat(changes.get(index + 1)).endsWith(createRow("+U", second, 0).toArray());
      afterImages.put(
          changes.get(index).subList(0, fields.size()),
          changes.get(index + 1).subList(0, fields.size()));
    }
    assertThat(afterImages)
        .isEqualTo(
            IntStream.range(0, keys.size())
                .boxed()
                .collect(Collectors.toMap(oldRows::get, newRows::get)));
  }

  @Test
  void appliesOperationsInOrderAndMarksEverySnapshot() throws Exception {
    createTable(PAIRS, "'id'", ",'bucket_count':1");
    commitRows(
        "",
        PAIR_CHANGES,
        List.of(
            createRow(1, "a", "+I"),
            createRow(2, "b", "U"),
            createRow(1, "x", "-U"),
            createRow(1, "c", "+U")));
    commitRows("", PAIRS, List.of());
    long last =
        commitRows(
                "",
                new Schema(List.of(OPERATION, ID)),
                List.of(createRow("-D", 2), createRow("D", 3)))
            .get("snapshot_id")
            .asLong();
    Reply changes = readChanges(0, last, ",'columns':['value']");
    assertThat(changes.rows())
        .containsExactly(
            createRow("c", "+I", 1, 0), createRow("b", "+I", 1, 0), createRow("b", "-D", last, 0));
    assertThat(changes.metadata())
        .isEqualTo(
            LongStream.rangeClosed(1, last).mapToObj("{'end_of_snapshot':%d}"::formatted).toList());
    assertThat(readChanges(last, last, "").rows()).isEmpty();
  }

  @Test
  void splitsScansAndChangesByBucket() throws Exception {
    createTable(PAIRS, "'id'", ",'bucket_count':5");
    List<List<Object>> rows = generatePairs(3000);
    commitRows("", PAIRS, rows);
    List<List<Object>> scanned = new ArrayList<>();
    for (String buckets : List.of("[3,0]", "[1,2,4]", "[]")) {
      List<List<Object>> part = scanRows(",'buckets':" + buckets);
      assertThat(
              readChanges(0, 1, ",'buckets':" + buckets).rows().stream()
                  .map(row -> row.subList(0, 2))
                  .collect(Collectors.toSet()))
          .isEqualTo(new HashSet<>(part));
      scanned.addAll(part);
    }
    assertThat(scanned).containsExactlyInAnyOrderElementsOf(rows);
    assertThat(scanRows(",'compressed':true")).containsExactlyInAnyOrderElementsOf(rows);
    assertThat(scanRows(",'columns':['value'],'ordered':true,'filter':[['id','in',[7,2999,3000]]]"))
        .containsExactlyInAnyOrder(createRow("v7"), createRow("v2999"));
    Reply ordered = reader.readStream("{'op':'scan'," + table + ",'buckets':[3,0],'ordered':true}");
    assertThat(ordered.metadata()).containsExactly("{'end_of_bucket':3}", "{'end_of_bucket':0}");
    assertThat(ordered.rows())
        .isEqualTo(
            Stream.concat(scanRows(",'buckets':[3]").stream(), scanRows(",'buckets':[0]").stream())
                .toList());
    assertThat(scanRows(",'columns':['value'],'filter':[['id','<',2.5],['value','!=','v1']]"))
        .containsExactlyInAnyOrder(createRow("v0"), createRow("v2"));
  }

  @Test
  void answersEachLookupBatchInOrder() throws Exception {
    createTable(PAIRS, "'id'", "");
    commitRows("", PAIRS, generatePairs(3));
    List<List<Object>> manyKeys =
        IntStream.range(0, 20_000).mapToObj(index -> createRow(19_999 - index)).toList();
    Reply reply =
        reader.exchangeRows(
            "{'op':'lookup'," + table + ",'snapshot_id':1,'columns':['value']}",
            new Schema(List.of(Field.nullable("id", new ArrowType.Int(32, true)))),
            List.of(
                List.of(createRow(1), createRow(9), createRow(1)),
                List.of(),
                manyKeys,
                List.of(createRow(7))));
    assertThat(reply.rows())
        .containsExactly(
            createRow("v1", 0),
            createRow("v1", 2),
            createRow("v2", 19_997),
            createRow("v1", 19_998),
            createRow("v0", 19_999));
    assertThat(reply.metadata()).isEqualTo(Collections.nCopies(4, "{'snapshot_id':1}"));
  }

  @Test
  void recognizesRetryWithOtherBatchesAndEncodings() throws Exception {
    createTable(PAIRS, "'id'", "");
    List<List<Object>> rows =
        List.of(createRow(1, "a", "U"), createRow(2, "unused", "D"), createRow(3, null, "U"));
    JsonNode first = commitRows(",'writer_id':'w','sequence':1", PAIR_CHANGES, rows);
    Schema otherSchema =
        new Schema(
            List.of(
                OPERATION,
                Field.nullable("value", ArrowType.Utf8View.INSTANCE),
                Field.nullable("id", new ArrowType.Int(8, false))));
    JsonNode retry =
        reader.putRows(
            "{'op':'commit'," + table + ",'writer_id':'w','sequence':1}",
            otherSchema,
            List.of(
                List.of(createRow("+I", "a", 1)),
                List.of(createRow("-D", null, 2), createRow("+U", null, 3))),
            COMMIT_MARKER);
    assertThat(first.get("duplicate").asBoolean()).isFalse();
    assertThat(retry.get("duplicate").asBoolean()).isTrue();
    assertThat(retry.get("snapshot_id")).isEqualTo(first.get("snapshot_id"));
    assertError(
        "SEQUENCE_REUSED",
        () -> commitRows(",'writer_id':'w','sequence':1", PAIR_CHANGES, rows.reversed()));
    assertError(
        "SEQUENCE_GAP", () -> commitRows(",'writer_id':'w','sequence':3", PAIR_CHANGES, rows));
    assertThat(
            reader
                .runAction("describe_writer", "{" + table + ",'writer_id':'w'}")
                .get("sequence")
                .asLong())
        .isEqualTo(1);
  }

  @Test
  void refusesInvalidCommitsWithoutEffect() throws Exception {
    createTable(PAIRS, "'id'", "");
    String command = "{'op':'commit'," + table + "}";
    List<List<Object>> valid = generatePairs(100);
    for (ThrowingCallable request :
        List.<ThrowingCallable>of(
            () -> writer.putRows(command, PAIRS, List.of(valid), null),
            () -> writer.putRows(command, PAIRS, List.of(valid), "{'commit':false}"),
            () -> writer.putRows(command, PAIRS, List.of(valid), "commit"),
            () ->
                writer.putRows(
                    command, PAIRS, List.of(valid, List.of(createRow(null, "a"))), COMMIT_MARKER),
            () ->
                commitRows(
                    "", PAIRS, List.of(createRow(1, ByteBuffer.wrap(new byte[] {(byte) 0xFF})))),
            () -> commitRows("", PAIR_CHANGES, List.of(createRow(1, "a", "X"))),
            () -> commitRows("", new Schema(List.of(ID)), List.of(createRow(1))),
            () ->
                commitRows(
                    "",
                    new Schema(List.of(ID, Field.nullable("value", INT64))),
                    List.of(createRow(1, 1))),
            () ->
                commitRows(
                    "",
                    new Schema(List.of(ID, VALUE, Field.nullable("other", INT64))),
                    List.of(createRow(1, "a", 1))),
            () -> commitRows(",'writer_id':'w'", PAIRS, valid),
            () -> commitRows(",'writer_id':'w','sequence':0", PAIRS, valid),
            () -> commitRows(",'writer':'w'", PAIRS, valid))) {
      assertError("INVALID_ARGUMENT", request);
    }
    assertThat(describeTable().get("snapshot_id").asLong()).isZero();
  }

  @Test
  void refusesInvalidTablesAndRequests() throws Exception {
    for (ThrowingCallable request :
        List.<ThrowingCallable>of(
            () -> createTable(PAIRS, "", ""),
            () -> createTable(PAIRS, "'other'", ""),
            () -> createTable(PAIRS, "'id'", ",'bucket_count':0"),
            () -> createTable(PAIRS, "'id'", ",'options':{'snapshot_retention':'soon'}"),
            () -> createTable(PAIR_CHANGES, "'id'", ""),
            () ->
                createTable(
                    new Schema(
                        List.of(
                            Field.nullable(
                                "id", new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE)))),
                    "'id'",
                    ""),
            () ->
                createTable(
                    new Schema(List.of(Field.nullable("id", new ArrowType.Int(64, false)))),
                    "'id'",
                    ""),
            () ->
                writer.putRows(
                    "{'op':'create_table','table':'../t','primary_key':['id']}",
                    PAIRS,
                    List.of(),
                    null),
            () ->
                writer.putRows(
                    "{'op':'create_table'," + table + ",'primary_key':['id']}",
                    PAIRS,
                    List.of(generatePairs(1)),
                    null))) {
      assertError("INVALID_ARGUMENT", request);
    }
    assertError("TABLE_NOT_FOUND", this::describeTable);
    createTable(PAIRS, "'id'", "");
    assertError("TABLE_EXISTS", () -> createTable(PAIRS, "'id'", ""));
    for (String ticket :
        List.of(
            "",
            "[]",
            "{",
            "{'op':'read'," + table + "}",
            "{'op':'scan'}",
            "{'op':'changes'," + table + "}")) {
      assertError("INVALID_ARGUMENT", () -> reader.readStream(ticket));
    }
    for (String field :
        List.of(
            "'snapshot_id':'0'",
            "'snapshot_id':-1",
            "'columns':['other']",
            "'columns':['id','id']",
            "'buckets':[16]",
            "'filter':[['id','~',1]]")) {
      assertError("INVALID_ARGUMENT", () -> scanRows("," + field));
    }
    assertError("INVALID_ARGUMENT", () -> reader.runAction("unknown", "{}"));
    assertError(
        "INVALID_ARGUMENT",
        () ->
            reader.exchangeRows(
                "{'op':'lookup'," + table + "}",
                new Schema(List.of(ID)),
                List.of(List.of(createRow((Object) null)))));
    assertError("SNAPSHOT_NOT_FOUND", () -> scanRows(",'snapshot_id':1"));
    assertError("SNAPSHOT_NOT_FOUND", () -> readChanges(0, 1, ""));
  }

  @Test
  void admitsLargeRowsAndRefusesOversizedOnes() throws Exception {
    Schema schema =
        new Schema(
            List.of(
                Field.notNullable("id", ArrowType.Utf8.INSTANCE),
                Field.nullable("value", ArrowType.Binary.INSTANCE)));
    createTable(schema, "'id'", "");
    byte[] bytes = new byte[16 << 20];
    random.nextBytes(bytes);
    List<List<Object>> rows = List.of(createRow("k".repeat(64 << 10), ByteBuffer.wrap(bytes)));
    assertError(
        "LIMIT_EXCEEDED",
        () -> commitRows("", schema, List.of(createRow("a", ByteBuffer.allocate(32 << 20)))));
    assertError(
        "LIMIT_EXCEEDED",
        () -> commitRows("", schema, List.of(createRow("k".repeat((64 << 10) + 1), null))));
    assertThat(commitRows("", schema, rows).get("snapshot_id").asLong()).isEqualTo(1);
    assertThat(scanRows("")).isEqualTo(rows);
    assertThat(readChanges(0, 1, "").rows())
        .containsExactly(concatenateValues(rows.getFirst(), createRow("+I", 1, 0)));
  }

  @Test
  void keepsChangesForConsumerAndReportsExpiry() throws Exception {
    createTable(
        PAIRS, "'id'", ",'options':{'snapshot_retention':'1ms','changelog_retention':'1ms'}");
    writer.runAction("set_consumer", "{" + table + ",'consumer':'billing','snapshot_id':0}");
    long first = commitRows("", PAIRS, List.of(createRow(1, "a"))).get("snapshot_id").asLong();
    commitRows("", PAIRS, List.of(createRow(2, "b")));
    long last = commitRows("", PAIRS, List.of(createRow(3, "c"))).get("snapshot_id").asLong();
    writer.runAction(
        "set_consumer", "{" + table + ",'consumer':'billing','snapshot_id':" + first + "}");
    writer.runAction("run_maintenance", "{" + table + ",'task':'expire'}");
    assertThat(readChanges(first, last, "").rows())
        .extracting(row -> row.get(1))
        .containsExactly("b", "c");
    assertError("SNAPSHOT_EXPIRED", () -> readChanges(0, last, ""));
    assertError("SNAPSHOT_EXPIRED", () -> scanRows(",'snapshot_id':" + first));
    JsonNode consumer =
        reader.runAction("list_consumers", "{" + table + "}").get("consumers").get(0);
    assertThat(consumer.get("snapshot_id").asLong()).isEqualTo(first);
    assertThat(consumer.get("lag_snapshots").asLong()).isGreaterThanOrEqualTo(2);
    reader.runAction("delete_consumer", "{" + table + ",'consumer':'billing'}");
    assertThat(writer.runAction("list_consumers", "{" + table + "}").get("consumers")).isEmpty();
  }

  @Test
  void refusesIdOfDroppedTable() throws Exception {
    createTable(PAIRS, "'id'", "");
    commitRows("", PAIRS, generatePairs(1));
    String oldId = ",'table_id':'" + describeTable().get("table_id").asText() + "'";
    assertThat(scanRows(oldId)).hasSize(1);
    writer.runAction("drop_table", "{" + table + "}");
    createTable(PAIRS, "'id'", "");
    assertError("TABLE_NOT_FOUND", () -> scanRows(oldId));
    assertError("TABLE_NOT_FOUND", () -> commitRows(oldId, PAIRS, generatePairs(1)));
    assertThat(scanRows("")).isEmpty();
  }

  private void createTable(Schema schema, String primaryKey, String fields) throws Exception {
    writer.putRows(
        "{'op':'create_table'," + table + ",'primary_key':[" + primaryKey + "]" + fields + "}",
        schema,
        List.of(),
        null);
  }

  private JsonNode commitRows(String fields, Schema schema, List<List<Object>> rows)
      throws Exception {
    return writer.putRows(
        "{'op':'commit'," + table + fields + "}", schema, List.of(rows), COMMIT_MARKER);
  }

  private List<List<Object>> scanRows(String fields) throws Exception {
    return reader.readStream("{'op':'scan'," + table + fields + "}").rows();
  }

  private Reply readChanges(long afterSnapshotId, long endSnapshotId, String fields)
      throws Exception {
    return reader.readStream(
        "{'op':'changes',%s,'after_snapshot_id':%d,'end_snapshot_id':%d%s}"
            .formatted(table, afterSnapshotId, endSnapshotId, fields));
  }

  private JsonNode describeTable() throws IOException {
    return reader.runAction("describe_table", "{" + table + "}");
  }

  private static void assertError(String code, ThrowingCallable request) {
    assertThatThrownBy(request).hasMessageContaining(code + ": ");
  }

  private static List<Object> createRow(Object... values) {
    return Arrays.stream(values)
        .map(value ->
            value instanceof Number number ? BigInteger.valueOf(number.longValue()) : value)
        .toList();
  }

  private static List<Object> concatenateValues(List<Object> first, List<Object> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private static List<List<Object>> generatePairs(int rowCount) {
    return IntStream.range(0, rowCount).mapToObj(id -> createRow(id, "v" + id)).toList();
  }

  private List<Object> generateRow(List<Field> fields) {
    return fields.stream()
        .map(field ->
            field.isNullable() && random.nextInt(8) == 0 ? null : generateValue(field.getType()))
        .toList();
  }

  private Object generateValue(ArrowType type) {
    return switch (type) {
      case ArrowType.Bool _ -> random.nextBoolean();
      case ArrowType.Utf8 _ -> "\0é📦".repeat(random.nextInt(4)) + "a".repeat(random.nextInt(3));
      case ArrowType.Binary _ ->
          ByteBuffer.wrap(new BigInteger(64, random).toByteArray(), 0, random.nextInt(4)).slice();
      case ArrowType.Decimal decimal -> {
        BigInteger maximum = BigInteger.TEN.pow(decimal.getPrecision()).subtract(BigInteger.ONE);
        BigInteger magnitude = maximum.min(new BigInteger(maximum.bitLength(), random));
        yield random.nextBoolean() ? magnitude : magnitude.negate();
      }
      case ArrowType.Int integer -> generateBits(integer.getBitWidth());
      case ArrowType.FloatingPoint floating ->
          generateBits(floating.getPrecision() == FloatingPointPrecision.SINGLE ? 32 : 64);
      case ArrowType.Date _ -> generateBits(32);
      default -> generateBits(64);
    };
  }

  /**
   * Returns random or extreme bits; as floating-point values they include -0.0 and NaNs with
   * payloads.
   */
  private BigInteger generateBits(int bitCount) {
    long[] choices = {
      random.nextLong(),
      random.nextLong(),
      Long.MIN_VALUE,
      Long.MAX_VALUE,
      0,
      -1,
      0x7FF0000000000001L,
      0x7F80000100000000L
    };
    return BigInteger.valueOf(choices[random.nextInt(choices.length)] >> (Long.SIZE - bitCount));
  }
}
