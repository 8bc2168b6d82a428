package io.foldlake.table;

import io.foldlake.common.KeyHash;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.ChangeBatch;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Shipments of 138 bytes a row: 10% inserts, 88% updates and 2% deletes, of which 80% fall on a
 * scattered hot set.
 */
final class ShipmentTraffic {
  static final TableSchema SCHEMA = createSchema();
  private static final byte[] ALPHABET =
      "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ".getBytes(StandardCharsets.US_ASCII);

  private final SplittableRandom random = new SplittableRandom();
  private final long initialRowCount;
  private final long hotKeyCount;
  private final double zipfExponent;
  private long nextKey;
  private long clockMicros = 1_800_000_000_000_000L;

  ShipmentTraffic(long initialRowCount, double hotFraction, double zipfExponent) {
    this.initialRowCount = initialRowCount;
    this.zipfExponent = zipfExponent;
    hotKeyCount = (long) (initialRowCount * hotFraction);
  }

  private static TableSchema createSchema() {
    ColumnType timestamp = new ColumnType(Kind.TIMESTAMP, 0, 6, "UTC");
    List<ColumnType> types = new ArrayList<>(Collections.nCopies(2, ColumnType.of(Kind.INT64)));
    types.addAll(Collections.nCopies(5, ColumnType.of(Kind.STRING)));
    types.addAll(Collections.nCopies(3, ColumnType.of(Kind.DOUBLE)));
    types.addAll(
        List.of(
            new ColumnType(Kind.DECIMAL, 12, 2, null),
            timestamp,
            timestamp,
            ColumnType.of(Kind.INT32)));
    String[] names =
        "shipment_id customer_id status origin destination carrier tracking_number weight_kg latitude longitude charge eta updated_at event_count"
            .split(" ");
    return new TableSchema(
        IntStream.range(0, names.length)
            .mapToObj(
                index -> new ColumnDefinition(index + 1, names[index], types.get(index), index > 0))
            .toList(),
        List.of(0));
  }

  /** Returns a key that was inserted at some time. */
  long chooseKey() {
    if (random.nextInt(100) >= 80) {
      return random.nextLong(nextKey);
    }
    long rank = (long) (hotKeyCount * Math.pow(random.nextDouble(), 1 / (1 - zipfExponent)));
    return Math.floorMod(KeyHash.hashLong(rank), initialRowCount);
  }

  ChangeBatch generateChanges(int rowCount, boolean isLoad) {
    long[] keys = new long[rowCount];
    BitSet deletes = new BitSet();
    for (int row = 0; row < rowCount; row++) {
      int operation = random.nextInt(100);
      keys[row] = isLoad || operation < 10 ? nextKey++ : chooseKey();
      deletes.set(row, !isLoad && operation >= 98);
    }
    List<Column> columns =
        List.of(
            new LongColumn(rowCount, keys, null),
            generateLongs(keys, key -> deriveValue(key, 1, 5_000_000)),
            generateStrings(keys, 10, key -> random.nextInt(8)),
            generateStrings(keys, 9, key -> deriveValue(key, 2, 2000)),
            generateStrings(keys, 9, key -> deriveValue(key, 3, 2000)),
            generateStrings(keys, 8, key -> deriveValue(key, 4, 40)),
            generateStrings(keys, 18, key -> key),
            generateLongs(
                keys, key -> Double.doubleToLongBits(deriveValue(key, 5, 100_000) / 100.0)),
            generateLongs(keys, key -> Double.doubleToLongBits(random.nextDouble(-90, 90))),
            generateLongs(keys, key -> Double.doubleToLongBits(random.nextDouble(-180, 180))),
            generateLongs(keys, key -> deriveValue(key, 6, 1_000_000)),
            generateLongs(keys, key -> clockMicros + random.nextLong(600_000_000_000L)),
            generateLongs(keys, key -> clockMicros += 2),
            generateLongs(keys, key -> random.nextInt(100)));
    return new ChangeBatch(new RowBatch(rowCount, columns), deletes);
  }

  private static long deriveValue(long key, int column, int valueCount) {
    return Math.floorMod(KeyHash.hashLong(key * 8 + column), valueCount);
  }

  private static LongColumn generateLongs(long[] keys, java.util.function.LongUnaryOperator value) {
    return new LongColumn(keys.length, Arrays.stream(keys).map(value).toArray(), null);
  }

  private static BytesColumn generateStrings(
      long[] keys, int length, java.util.function.LongUnaryOperator seed) {
    byte[] data = new byte[keys.length * length];
    for (int row = 0; row < keys.length; row++) {
      long state = KeyHash.hashLong(seed.applyAsLong(keys[row]));
      for (int index = 0; index < length; index++) {
        state = state * 6364136223846793005L + 1;
        data[row * length + index] = ALPHABET[(int) (((state >>> 32) * ALPHABET.length) >>> 32)];
      }
    }
    return new BytesColumn(
        keys.length,
        IntStream.rangeClosed(0, keys.length).map(row -> row * length).toArray(),
        data,
        null);
  }
}
