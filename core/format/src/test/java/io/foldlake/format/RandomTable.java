package io.foldlake.format;

import io.foldlake.common.KeyHash;
import io.foldlake.format.ColumnType.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A seeded table of random types and value distributions, sorted by bucket and key. */
public final class RandomTable {
  public static final List<ColumnType> TYPES =
      List.of(
          ColumnType.of(Kind.FLOAT),
          ColumnType.of(Kind.DOUBLE),
          ColumnType.of(Kind.BOOLEAN),
          ColumnType.of(Kind.INT8),
          ColumnType.of(Kind.INT16),
          ColumnType.of(Kind.INT32),
          ColumnType.of(Kind.INT64),
          ColumnType.of(Kind.DATE),
          ColumnType.of(Kind.TIME),
          ColumnType.of(Kind.UUID),
          ColumnType.of(Kind.STRING),
          ColumnType.of(Kind.STRING),
          ColumnType.of(Kind.BINARY),
          new ColumnType(Kind.DECIMAL, 9, 2, null),
          new ColumnType(Kind.DECIMAL, 18, 0, null),
          new ColumnType(Kind.DECIMAL, 19, 4, null),
          new ColumnType(Kind.DECIMAL, 38, 10, null),
          new ColumnType(Kind.TIMESTAMP, 0, 0, null),
          new ColumnType(Kind.TIMESTAMP, 0, 3, "UTC"),
          new ColumnType(Kind.TIMESTAMP, 0, 6, "UTC"),
          new ColumnType(Kind.TIMESTAMP, 0, 9, null));
  private static final int FLOAT_TYPE_COUNT = 2;
  private static final int[] CODE_POINTS = {0, 'a', 'b', 'z', 0x7F, 0xE9, 0x7FF, 0xD7FF, 0x10FFFF};

  public final TableSchema schema;
  public final RowBatch rows;
  public final BitSet tombstones = new BitSet();
  public final int[] buckets;
  private final SplittableRandom random;

  /** Has at most {@code maxRowCount} rows, and every type as a non-key column. */
  public RandomTable(long seed, int maxRowCount) {
    random = new SplittableRandom(seed);
    List<ColumnDefinition> definitions = new ArrayList<>();
    List<Column> columns = new ArrayList<>();
    List<Integer> keyIndexes = new ArrayList<>();
    int keyCount = random.nextBoolean() ? 1 : random.nextInt(2, 4);
    for (int index = 0; index < TYPES.size() + keyCount; index++) {
      boolean isKey = index >= TYPES.size();
      ColumnType type = TYPES.get(isKey ? random.nextInt(FLOAT_TYPE_COUNT, TYPES.size()) : index);
      boolean isNullable = !isKey && random.nextBoolean();
      definitions.add(new ColumnDefinition(2 * index + 1, "c" + index, type, isNullable));
      columns.add(
          generateColumn(random, type, maxRowCount, isNullable, isKey && random.nextInt(4) > 0));
      if (isKey) {
        keyIndexes.addFirst(index);
      }
    }
    schema = new TableSchema(definitions, keyIndexes);
    RowBatch unsorted = new RowBatch(maxRowCount, columns);
    KeyColumn keys = encodeKeys(unsorted);
    int bucketCount = random.nextBoolean() ? 1 : random.nextInt(2, 60);
    int[] allBuckets =
        Arrays.stream(keys.computeHashes())
            .mapToInt(hash -> KeyHash.getBucket(hash, bucketCount))
            .toArray();
    int[] order = keys.sortRows(allBuckets);
    int[] unique =
        IntStream.range(0, maxRowCount)
            .filter(
                index -> index == 0 || keys.compareKey(order[index], keys, order[index - 1]) != 0)
            .map(index -> order[index])
            .toArray();
    rows = unsorted.selectRows(unique, 0, unique.length);
    buckets = Arrays.stream(unique).map(row -> allBuckets[row]).toArray();
    double tombstoneFraction = new double[] {0, 0, 0.02, 0.02, 0.6, 1}[random.nextInt(6)];
    for (int row = 0; row < unique.length; row++) {
      tombstones.set(row, random.nextDouble() < tombstoneFraction);
    }
  }

  public KeyColumn encodeKeys(RowBatch batch) {
    return KeyColumn.encodeKeys(schema, batch.selectColumns(schema.keyIndexes()));
  }

  /** Returns the rows in batches of random sizes. */
  public List<ChangeBatch> splitRows() {
    List<ChangeBatch> batches = new ArrayList<>();
    for (int from = 0, to; from < rows.rowCount(); from = to) {
      to = Math.min(rows.rowCount(), from + random.nextInt(rows.rowCount() + 2));
      batches.add(new ChangeBatch(rows.sliceRows(from, to), tombstones.get(from, to)));
    }
    return batches;
  }

  /** Returns a value in a form whose equality is equality of bits. */
  public static Object getBits(Column column, int row) {
    if (column instanceof LongColumn longs) {
      return column.isNull(row) ? "null " + longs.values()[row] : (Object) longs.values()[row];
    }
    byte[] bytes = ((BytesColumn) column).getBytes(row);
    return column.isNull(row) ? "null " + bytes.length : ByteBuffer.wrap(bytes);
  }

  public static Column generateColumn(
      SplittableRandom random,
      ColumnType type,
      int rowCount,
      boolean isNullable,
      boolean isDiverse) {
    double nullFraction =
        isNullable ? new double[] {0, 0.001, 0.3, 0.999, 1}[random.nextInt(5)] : 0;
    int nullRunEnd = isNullable && random.nextBoolean() ? random.nextInt(rowCount + 1) : 0;
    int distinctCount =
        isDiverse
            ? Integer.MAX_VALUE
            : new int[] {1, 5, 700, Integer.MAX_VALUE, Integer.MAX_VALUE}[random.nextInt(5)];
    long columnSeed = random.nextLong();
    List<Object> values = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      boolean isNull = row < nullRunEnd || random.nextDouble() < nullFraction;
      values.add(
          isNull
              ? null
              : generateValue(
                  type,
                  new SplittableRandom(columnSeed),
                  new SplittableRandom(columnSeed + random.nextInt(distinctCount)),
                  isDiverse));
    }
    return ColumnValues.buildColumn(type, values);
  }

  /** {@code shape} gives the same sequence for all values of a column. */
  private static Object generateValue(
      ColumnType type, SplittableRandom shape, SplittableRandom random, boolean isDiverse) {
    long base = shape.nextLong() >> shape.nextInt(64);
    int shift = shape.nextInt(4) == 0 ? 0 : shape.nextInt(isDiverse ? 48 : 64);
    long number = (shape.nextBoolean() ? base : 0) + (random.nextLong() >> shift);
    boolean hasSpecialValues = shape.nextBoolean();
    return switch (type.kind()) {
      case BOOLEAN -> random.nextBoolean();
      case INT8 -> (byte) number;
      case INT16 -> (short) number;
      case INT32, DATE -> (int) number;
      case INT64, TIMESTAMP -> number;
      case LIST, STRUCT, MAP -> throw new IllegalArgumentException("nested type=" + type);
      case TIME -> Math.floorMod(number, 86_400_000_000L);
      case UUID ->
          ByteBuffer.allocate(16)
              .putLong(number)
              .putLong(isDiverse ? random.nextLong() : 0)
              .array();
      case FLOAT ->
          hasSpecialValues
              ? Float.intBitsToFloat((int) number | 0x400000)
              : (float) (random.nextInt(-1, 2) * random.nextDouble(-9, 9));
      case DOUBLE ->
          hasSpecialValues
              ? Double.longBitsToDouble(number)
              : random.nextInt(-1, 2) * random.nextDouble(-9, 9);
      case DECIMAL ->
          new BigDecimal(
              BigInteger.valueOf(number)
                  .pow(hasSpecialValues ? 3 : 1)
                  .remainder(BigInteger.TEN.pow(type.precision())),
              type.scale());
      case STRING, BINARY -> {
        int maxLength = new int[] {3, 7, 18, 90}[shape.nextInt(isDiverse ? 1 : 0, 4)];
        int length = shape.nextInt(3) == 0 ? maxLength : random.nextInt(maxLength + 1);
        int prefixLength = shape.nextInt(3) == 0 ? shape.nextInt(80) : 0;
        if (type.kind() == Kind.BINARY) {
          byte[] bytes = new byte[prefixLength + length];
          Arrays.fill(bytes, (byte) shape.nextInt(-1, 2));
          for (int index = prefixLength; index < bytes.length; index++) {
            bytes[index] = (byte) (hasSpecialValues ? random.nextInt(-1, 2) : random.nextInt());
          }
          yield bytes;
        }
        StringBuilder text =
            new StringBuilder()
                .repeat(CODE_POINTS[shape.nextInt(CODE_POINTS.length)], prefixLength);
        for (int index = 0; index < length; index++) {
          text.appendCodePoint(
              hasSpecialValues
                  ? CODE_POINTS[random.nextInt(CODE_POINTS.length)]
                  : random.nextInt('a', 'z'));
        }
        yield text.toString();
      }
    };
  }
}
