package io.foldlake.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.format.ColumnType.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class KeyColumnTest {
  static IntStream getSeeds() {
    return IntStream.range(0, 120);
  }

  private static TableSchema createSchema(List<ColumnType> types) {
    List<Integer> indexes = IntStream.range(0, types.size()).boxed().toList();
    return new TableSchema(
        indexes.stream()
            .map(index -> new ColumnDefinition(index + 1, "k" + index, types.get(index), false))
            .toList(),
        indexes);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void sortsByBucketThenValuesThenRow(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int rowCount = random.nextInt(1 << random.nextInt(1, 13));
    List<ColumnType> types =
        random
            .ints(random.nextInt(1, 4), 2, RandomTable.TYPES.size())
            .mapToObj(RandomTable.TYPES::get)
            .toList();
    TableSchema schema = createSchema(types);
    RowBatch batch =
        new RowBatch(
            rowCount,
            types.stream()
                .map(type ->
                    RandomTable.generateColumn(random, type, rowCount, false, random.nextBoolean()))
                .toList());
    List<List<Object>> rows = ColumnValues.getRows(schema.columns(), batch);
    for (int index = 0; index < types.size(); index++) {
      if (types.get(index).kind() == ColumnType.Kind.UUID) {
        for (List<Object> row : rows) {
          // Keys order UUIDs as signed numbers.
          row.set(index, new BigDecimal(new BigInteger((byte[]) row.get(index))));
        }
      }
    }
    int[] buckets = random.ints(rowCount, 0, 1 << random.nextInt(seed % 2 == 0 ? 2 : 13)).toArray();
    KeyColumn keys = KeyColumn.encodeKeys(schema, batch);

    Comparator<Integer> order =
        Comparator.<Integer>comparingInt(row -> buckets[row])
            .thenComparing(rows::get, KeyColumnTest::compareRows);
    assertThat(keys.sortRows(buckets))
        .isEqualTo(
            IntStream.range(0, rowCount)
                .boxed()
                .sorted(order)
                .mapToInt(Integer::intValue)
                .toArray());
    for (int row = 1; row < rowCount; row++) {
      int expected = Integer.signum(compareRows(rows.get(row - 1), rows.get(row)));
      assertThat(Integer.signum(keys.compareKey(row - 1, keys, row))).isEqualTo(expected);
      assertThat(Integer.signum(keys.compareKey(row - 1, keys.getKey(row)))).isEqualTo(expected);
    }
  }

  private static int compareRows(List<Object> left, List<Object> right) {
    for (int index = 0; index < left.size(); index++) {
      Object other = right.get(index);
      int order =
          switch (left.get(index)) {
            case String text ->
                Arrays.compareUnsigned(text.getBytes(UTF_8), ((String) other).getBytes(UTF_8));
            case byte[] bytes -> Arrays.compareUnsigned(bytes, (byte[]) other);
            case Boolean flag -> flag.compareTo((Boolean) other);
            case BigDecimal decimal -> decimal.compareTo((BigDecimal) other);
            case Object number -> ((Long) number).compareTo((Long) other);
          };
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  @Test
  void encodesTheDocumentedExample() {
    TableSchema schema =
        createSchema(
            List.of(
                ColumnType.of(Kind.STRING), ColumnType.of(Kind.INT32), ColumnType.of(Kind.STRING)));
    KeyColumn keys =
        KeyColumn.encodeKeys(
            schema, new RowBatchBuilder(schema.columns()).addRow("a\0", -2, "b").buildBatch());
    assertThat(HexFormat.of().formatHex(keys.getKey(0)))
        .isEqualTo("6100ff0000" + "7ffffffffffffffe" + "62");
  }
}
