package io.foldlake.gateway.arrow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ChangeBatch;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.TableSchema;
import io.foldlake.gateway.arrow.ArrowStreams.Encoded;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.compression.CompressionUtil.CodecType;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class RowDecoderTest {
  private static final ArrowType INT64 = new ArrowType.Int(64, true);
  private static final ArrowType UINT64 = new ArrowType.Int(64, false);
  private static final ArrowType DOUBLE =
      new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
  private static final ArrowType UTF8 = ArrowType.Utf8.INSTANCE;
  private static final ArrowType NANOS = new ArrowType.Timestamp(TimeUnit.NANOSECOND, null);
  private static final ColumnType STRING = ColumnType.of(Kind.STRING);
  private static final ColumnType MONEY = new ColumnType(Kind.DECIMAL, 5, 2, null);
  private static final ColumnType WIDE_DECIMAL = new ColumnType(Kind.DECIMAL, 20, 0, null);
  private static final ColumnType MICROS = new ColumnType(Kind.TIMESTAMP, 0, 6, null);

  @Test
  void decodesEveryStringEncodingToTheSameRowsAcrossSliceBoundaries() {
    Random random = new Random(1);
    int rowCount = 70_001;
    Object[] ids = LongStream.range(0, rowCount).boxed().toArray();
    Object[] values =
        Stream.generate(() -> random.nextInt(9) == 0 ? null : "é".repeat(random.nextInt(12)))
            .limit(rowCount)
            .toArray();
    Object[] operations =
        Stream.generate(() -> List.of("U", "+I", "+U", "D", "-D", "-U").get(random.nextInt(6)))
            .limit(rowCount)
            .toArray();
    List<List<Object>> expected =
        IntStream.range(0, rowCount)
            .filter(row -> !operations[row].equals("-U"))
            .mapToObj(row ->
                operations[row].toString().endsWith("D")
                    ? List.of(ids[row], "", "D")
                    : Arrays.asList(ids[row], values[row], "U"))
            .toList();
    List<UnaryOperator<ArrowStreams>> encodings =
        List.of(
            stream -> stream.addColumn("value", UTF8, values),
            stream -> stream.addColumn("value", ArrowType.LargeUtf8.INSTANCE, values),
            stream -> stream.addColumn("value", ArrowType.Utf8View.INSTANCE, values),
            stream -> stream.addDictionaryColumn("value", UTF8, values));
    for (UnaryOperator<ArrowStreams> encoding : encodings) {
      ArrowStreams stream =
          encoding
              .apply(new ArrowStreams().addDictionaryColumn("_op", UTF8, operations))
              .addColumn("id", INT64, ids);
      assertThat(decodeRows(STRING, stream.encodeMessages(CodecType.NO_COMPRESSION)))
          .isEqualTo(expected);
    }
  }

  @Test
  void decodesCompressedBatches() {
    for (CodecType codec : List.of(CodecType.ZSTD, CodecType.LZ4_FRAME)) {
      ArrowStreams stream =
          new ArrowStreams().addColumn("id", INT64, 1).addColumn("value", UTF8, "a".repeat(500));
      assertThat(decodeRows(STRING, stream.encodeMessages(codec)))
          .containsExactly(List.of(1L, "a".repeat(500), "U"));
    }
  }

  @Test
  void ignoresOtherColumnsOfDeletes() {
    for (ColumnType type : List.of(MONEY, WIDE_DECIMAL)) {
      List<ArrowStreams> streams =
          List.of(
              new ArrowStreams().addColumn("id", INT64, 1),
              new ArrowStreams()
                  .addColumn("id", INT64, 1)
                  .addColumn("value", ArrowType.Null.INSTANCE, (Object) null),
              new ArrowStreams().addColumn("id", INT64, 1).addColumn("value", DOUBLE, Double.NaN));
      assertThat(
              streams.stream()
                  .map(stream ->
                      decodeBatches(
                          type,
                          stream
                              .addColumn("_op", UTF8, "D")
                              .encodeMessages(CodecType.NO_COMPRESSION)))
                  .map(batches -> batches.getFirst().rows().encodeBatch())
                  .distinct())
          .hasSize(1);
    }
  }

  static Stream<Arguments> listCasts() {
    return Stream.of(
        arguments(INT64, -128, ColumnType.of(Kind.INT8), -128L),
        arguments(INT64, 128, ColumnType.of(Kind.INT8), null),
        arguments(new ArrowType.Int(8, false), 200, ColumnType.of(Kind.INT16), 200L),
        arguments(UINT64, -1, ColumnType.of(Kind.INT64), null),
        arguments(UINT64, -1, WIDE_DECIMAL, new BigDecimal("18446744073709551615")),
        arguments(INT64, 1L << 53, ColumnType.of(Kind.DOUBLE), 0x1p53),
        arguments(INT64, (1L << 53) + 1, ColumnType.of(Kind.DOUBLE), null),
        arguments(INT64, Long.MAX_VALUE, ColumnType.of(Kind.DOUBLE), null),
        arguments(DOUBLE, -7.0, ColumnType.of(Kind.INT32), -7L),
        arguments(DOUBLE, 7.5, ColumnType.of(Kind.INT32), null),
        arguments(DOUBLE, 0x1p63, ColumnType.of(Kind.INT64), null),
        arguments(DOUBLE, Double.NaN, ColumnType.of(Kind.INT64), null),
        arguments(DOUBLE, -0.5, ColumnType.of(Kind.FLOAT), -0.5f),
        arguments(DOUBLE, 0.1, ColumnType.of(Kind.FLOAT), null),
        arguments(DOUBLE, 12.34, MONEY, new BigDecimal("12.34")),
        arguments(DOUBLE, 12.345, MONEY, null),
        arguments(INT64, 999, MONEY, new BigDecimal("999.00")),
        arguments(INT64, 1000, MONEY, null),
        arguments(new ArrowType.Decimal(38, 2, 128), -99999, MONEY, new BigDecimal("-999.99")),
        arguments(new ArrowType.Decimal(38, 2, 128), -100000, MONEY, null),
        arguments(new ArrowType.Decimal(9, 2, 128), 100000, MONEY, null),
        arguments(new ArrowType.Decimal(9, 4, 128), 1200, MONEY, new BigDecimal("0.12")),
        arguments(new ArrowType.Decimal(9, 4, 128), 1230, MONEY, null),
        arguments(
            new ArrowType.Decimal(38, 0, 128),
            "-" + "9".repeat(20),
            WIDE_DECIMAL,
            new BigDecimal("-" + "9".repeat(20))),
        arguments(new ArrowType.Decimal(38, 0, 128), "-1" + "0".repeat(20), WIDE_DECIMAL, null),
        arguments(NANOS, -5000, MICROS, -5L),
        arguments(NANOS, 5001, MICROS, null),
        arguments(new ArrowType.Timestamp(TimeUnit.SECOND, null), 1L << 60, MICROS, null),
        arguments(new ArrowType.Timestamp(TimeUnit.MICROSECOND, "UTC"), 1, MICROS, null),
        arguments(new ArrowType.Date(DateUnit.DAY), 1, MICROS, 86_400_000_000L),
        arguments(ArrowType.Binary.INSTANCE, new byte[] {'a'}, STRING, "a"),
        arguments(UTF8, new byte[] {(byte) 0xED, (byte) 0xA0, (byte) 0x80}, STRING, null),
        arguments(UTF8, "1", ColumnType.of(Kind.INT64), null),
        arguments(ArrowType.Bool.INSTANCE, true, ColumnType.of(Kind.INT64), null));
  }

  @ParameterizedTest
  @MethodSource("listCasts")
  void castsOnlyWithoutLoss(ArrowType sourceType, Object value, ColumnType type, Object expected) {
    List<Encoded> messages =
        new ArrowStreams()
            .addColumn("id", INT64, 1, 2)
            .addColumn("value", sourceType, null, value)
            .encodeMessages(CodecType.NO_COMPRESSION);
    if (expected == null) {
      assertThatThrownBy(() -> decodeRows(type, messages))
          .hasMessageStartingWith("INVALID_ARGUMENT: column=value");
    } else {
      assertThat(decodeRows(type, messages))
          .containsExactly(Arrays.asList(1L, null, "U"), List.of(2L, expected, "U"));
    }
  }

  @Test
  void acceptsNullsOfAnyTypeWithOrWithoutTheirDictionary() {
    List<Encoded> messages =
        new ArrowStreams()
            .addColumn("id", INT64, 1)
            .addDictionaryColumn("value", DOUBLE, (Object) null)
            .encodeMessages(CodecType.NO_COMPRESSION);
    for (ColumnType type : List.of(STRING, MICROS, MONEY, WIDE_DECIMAL)) {
      for (List<Encoded> stream :
          List.of(messages, List.of(messages.getFirst(), messages.getLast()))) {
        assertThat(decodeRows(type, stream)).containsExactly(Arrays.asList(1L, null, "U"));
      }
    }
  }

  static Stream<Arguments> listInvalidInputs() {
    Supplier<ArrowStreams> keys = () -> new ArrowStreams().addColumn("id", INT64, 1, 2);
    return Stream.of(
        arguments(keys.get(), "column=value is missing"),
        arguments(keys.get().addColumn("id", INT64, 1, 2), "column=id is given twice"),
        arguments(keys.get().addColumn("other", INT64, 1, 2), "unknown column=other"),
        arguments(keys.get().addColumn("_op", UTF8, "D", "X"), "_op=X at row=1"),
        arguments(keys.get().addColumn("_op", UTF8, "D", null), "column=_op: null at row=1"),
        arguments(
            keys.get().addColumn("value", UTF8, new byte[] {(byte) 0xC3}, new byte[] {(byte) 0xA9}),
            "row=0 is not valid UTF-8"),
        arguments(
            keys.get().addColumn("value", UTF8, "", new byte[RowDecoder.MAX_ROW_BYTES + 1]),
            "LIMIT_EXCEEDED: row=1"),
        arguments(
            new ArrowStreams().addColumn("id", INT64, 1, null).addColumn("_op", UTF8, "D", "D"),
            "column=id: null at row=1"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("listInvalidInputs")
  void refusesInvalidInput(ArrowStreams stream, String expectedMessage) {
    assertThatThrownBy(() -> decodeRows(STRING, stream.encodeMessages(CodecType.NO_COMPRESSION)))
        .isInstanceOf(FoldlakeException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void boundsBatchesThatExpandFromDictionary() {
    Object[] values = Collections.nCopies(100, "x".repeat(1 << 20)).toArray();
    ArrowStreams stream =
        new ArrowStreams()
            .addColumn("id", INT64, Collections.nCopies(100, 1).toArray())
            .addDictionaryColumn("value", UTF8, values);
    List<ChangeBatch> batches =
        decodeBatches(STRING, stream.encodeMessages(CodecType.NO_COMPRESSION));
    assertThat(batches).allMatch(batch -> batch.rows().rowCount() <= 32);
    assertThat(batches.stream().mapToInt(batch -> batch.rows().rowCount()).sum()).isEqualTo(100);
  }

  @Test
  void givesTypedErrorOrValidRowsForMutatedMessages() {
    Object[] values = {"a", null, "a long value, with é", "", "b"};
    Supplier<ArrowStreams> keys =
        () ->
            new ArrowStreams()
                .addColumn("id", INT64, 1, 2, 3, 4, 5)
                .addColumn("_op", UTF8, "U", "U", "U", "D", "-U");
    Map<List<Encoded>, ColumnType> inputs = new LinkedHashMap<>();
    for (CodecType codec : CodecType.values()) {
      inputs.put(keys.get().addColumn("value", UTF8, values).encodeMessages(codec), STRING);
    }
    inputs.put(
        keys.get()
            .addColumn("value", ArrowType.LargeUtf8.INSTANCE, values)
            .encodeMessages(CodecType.NO_COMPRESSION),
        STRING);
    inputs.put(
        keys.get()
            .addColumn("value", ArrowType.Utf8View.INSTANCE, values)
            .encodeMessages(CodecType.NO_COMPRESSION),
        STRING);
    inputs.put(
        keys.get()
            .addDictionaryColumn("value", UTF8, values)
            .encodeMessages(CodecType.NO_COMPRESSION),
        STRING);
    inputs.put(
        keys.get()
            .addDictionaryColumn("value", new ArrowType.Decimal(30, 0, 128), 1, null, 3, 4, 5)
            .encodeMessages(CodecType.NO_COMPRESSION),
        WIDE_DECIMAL);
    inputs.put(
        keys.get()
            .addColumn("value", NANOS, 1000, null, 0, 4, 5)
            .encodeMessages(CodecType.NO_COMPRESSION),
        MICROS);
    inputs.put(
        keys.get().addNestedColumn("value").encodeMessages(CodecType.NO_COMPRESSION),
        ColumnType.createMap(STRING, ColumnType.createList(ColumnType.of(ColumnType.Kind.INT64))));
    Random random = new Random(2);
    inputs.forEach((messages, type) -> {
      int refusedCount = 0;
      for (int attempt = 0; attempt < 6000; attempt++) {
        try {
          assertThat(decodeRows(type, mutateMessages(messages, random)))
              .allMatch(row -> row.getFirst() != null);
        } catch (FoldlakeException e) {
          assertThat(e.getCode()).isIn(ErrorCode.INVALID_ARGUMENT, ErrorCode.LIMIT_EXCEEDED);
          refusedCount++;
        }
      }
      assertThat(refusedCount).isBetween(1, 5999);
    });
  }

  private static List<Encoded> mutateMessages(List<Encoded> messages, Random random) {
    List<Encoded> copies =
        messages.stream()
            .map(message -> new Encoded(message.header().clone(), message.body().clone()))
            .toList();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      Encoded message = copies.get(random.nextInt(copies.size()));
      byte[] bytes =
          message.body().length > 0 && random.nextBoolean() ? message.body() : message.header();
      bytes[random.nextInt(bytes.length)] =
          (byte) new int[] {0, 1, 127, 128, 255, random.nextInt()}[random.nextInt(6)];
    }
    return copies;
  }

  private static TableSchema createSchema(ColumnType valueType) {
    return new TableSchema(
        List.of(
            new ColumnDefinition(1, "id", ColumnType.of(Kind.INT64), false),
            new ColumnDefinition(2, "value", valueType, true)),
        List.of(0));
  }

  private static List<ChangeBatch> decodeBatches(ColumnType valueType, List<Encoded> messages) {
    LongConsumer reserveBytes =
        sizeBytes -> {
          if (sizeBytes > 4 << 20) {
            throw FoldlakeException.limitExceeded("size_bytes=%d", sizeBytes);
          }
        };
    RowDecoder decoder = new RowDecoder(createSchema(valueType), true, reserveBytes);
    List<ChangeBatch> batches = new ArrayList<>();
    messages.forEach(message -> decoder.decodeMessage(message.toFlightData(), batches::add));
    return batches;
  }

  /** Returns the id, value and operation of each change. */
  private static List<List<Object>> decodeRows(ColumnType valueType, List<Encoded> messages) {
    List<List<Object>> rows = new ArrayList<>();
    List<ColumnDefinition> columns = createSchema(valueType).columns();
    for (ChangeBatch batch : decodeBatches(valueType, messages)) {
      for (int row = 0; row < batch.rows().rowCount(); row++) {
        rows.add(ColumnValues.getRow(columns, batch.rows(), row));
        rows.getLast().add(batch.deletes().get(row) ? "D" : "U");
      }
    }
    return rows;
  }
}
