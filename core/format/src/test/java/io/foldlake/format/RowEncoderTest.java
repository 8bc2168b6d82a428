package io.foldlake.format;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowEncoderTest {
  private static final ColumnType STRING = ColumnType.of(ColumnType.Kind.STRING);
  private static final TableSchema SCHEMA =
      new TableSchema(
          List.of(
              new ColumnDefinition(1, "key", STRING, false),
              new ColumnDefinition(2, "value", STRING, true)),
          List.of(0));

  private final RowEncoder encoder = createEncoder();

  private static RowEncoder createEncoder() {
    var created = new RowEncoder(SCHEMA);
    created.createDictionaries(0);
    return created;
  }

  /** Values of 0 to 64 bytes, of which some differ only in their length or their last byte. */
  private static @Nullable String createValue(int number) {
    return number % 11 == 0 ? null : "\0".repeat(number % 60) + (number < 100 ? "" : number / 7);
  }

  private static List<@Nullable String> createValues(IntStream numbers) {
    return numbers.<@Nullable String>mapToObj(RowEncoderTest::createValue).toList();
  }

  private static RowBatch buildRows(List<@Nullable String> values) {
    var builder = new RowBatchBuilder(SCHEMA.columns());
    values.forEach(value -> builder.addRow("key", value));
    return builder.buildBatch();
  }

  private static @Nullable DictionaryCodes getCodes(RowBatch rows, int columnIndex) {
    return rows.columns().get(columnIndex).codes();
  }

  private static void checkRows(RowBatch rows, List<@Nullable String> expected) {
    assertThat(rows.getSizeBytes()).isEqualTo(buildRows(expected).getSizeBytes());
    int half = expected.size() / 2;
    assertThat(rows.getSizeBytes(half, expected.size()))
        .isEqualTo(buildRows(expected.subList(half, expected.size())).getSizeBytes());
    assertThat(ColumnValues.getRows(SCHEMA.columns(), rows))
        .extracting(row -> row.get(1))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesTheValuesOfRowsWithCodes(boolean mixesSources) {
    var random = new SplittableRandom(1);
    List<RowEncoder> encoders =
        mixesSources
            ? List.of(encoder, createEncoder(), RowEncoder.NONE)
            : List.of(encoder, encoder, encoder);
    List<List<@Nullable String>> values = new ArrayList<>();
    List<RowBatch> sources = new ArrayList<>();
    for (RowEncoder sourceEncoder : encoders) {
      values.add(createValues(random.ints(500, 0, 3000)));
      sources.add(sourceEncoder.encodeRows(buildRows(values.getLast())));
    }
    sources.add(buildRows(List.of()));
    int[] sourceIndexes = random.ints(900, 0, 3).toArray();
    int[] rows = random.ints(900, 0, 500).toArray();

    RowBatch gathered = RowBatch.gatherRows(sources, sourceIndexes, rows, rows.length);
    RowBatch concatenated = RowBatch.concatenateBatches(sources);
    assertThat(getCodes(gathered, 1) == null).isEqualTo(mixesSources);
    assertThat(getCodes(concatenated, 1) == null).isEqualTo(mixesSources);
    assertThat(getCodes(gathered, 0)).isNull();
    checkRows(
        gathered,
        IntStream.range(0, rows.length)
            .<@Nullable String>mapToObj(index -> values.get(sourceIndexes[index]).get(rows[index]))
            .toList());
    checkRows(concatenated, values.stream().flatMap(List::stream).toList());
    checkRows(sources.getFirst().sliceRows(70, 333), values.getFirst().subList(70, 333));
    checkRows(
        sources.getFirst().selectRows(rows, 5, 200),
        Arrays.stream(rows, 5, 200).<@Nullable String>mapToObj(values.getFirst()::get).toList());
    checkRows(RowBatch.decodeBatch(sources.getFirst().encodeBatch()), values.getFirst());
  }

  @Test
  void givesEqualValuesOneCodeOnConcurrentThreads() {
    for (int round = 0; round < 20; round++) {
      RowEncoder shared = createEncoder();
      List<@Nullable String> values = createValues(IntStream.range(0, 4000));
      RowBatch rows = buildRows(values);
      List<RowBatch> results =
          IntStream.range(0, 8).parallel().mapToObj(_ -> shared.encodeRows(rows)).toList();
      DictionaryCodes first = requireNonNull(getCodes(results.getFirst(), 1));
      results.forEach(result ->
          assertThat(requireNonNull(getCodes(result, 1)).values()).isEqualTo(first.values()));
      checkRows(results.getLast(), values);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pausesAfterAValueThatDoesNotFit(boolean isTooLong) {
    RowBatch shortRows = buildRows(List.of("a", "b"));
    RowBatch earlier = encoder.encodeRows(shortRows);
    List<@Nullable String> values =
        isTooLong
            ? List.of("x".repeat(StringDictionary.MAX_ENTRY_BYTES + 1))
            : IntStream.range(0, DictionaryEncoder.MAX_ENTRY_COUNT)
                .<@Nullable String>mapToObj(Integer::toString)
                .toList();
    RowBatch refused = encoder.encodeRows(buildRows(values));
    assertThat(getCodes(refused, 1)).isNull();
    checkRows(refused, values);
    assertThat(encoder.dropDictionaries(Long.MAX_VALUE)).isZero();

    encoder.createDictionaries(RowEncoder.RETRY_ROW_COUNT);
    assertThat(getCodes(encoder.encodeRows(shortRows), 1)).isNull();
    encoder.createDictionaries(1);
    assertThat(getCodes(encoder.encodeRows(shortRows), 1)).isNotNull();
    checkRows(earlier, List.of("a", "b"));
  }

  @Test
  void dropsADictionaryBeyondItsBudget() {
    RowBatch rows = buildRows(createValues(IntStream.range(0, 1000)));
    encoder.encodeRows(rows);
    long sizeBytes = encoder.dropDictionaries(Long.MAX_VALUE);
    assertThat(sizeBytes).isGreaterThan(rows.columns().get(1).getSizeBytes() / 2);
    assertThat(encoder.dropDictionaries(sizeBytes - 1)).isZero();
    assertThat(getCodes(encoder.encodeRows(rows), 1)).isNull();
  }
}
