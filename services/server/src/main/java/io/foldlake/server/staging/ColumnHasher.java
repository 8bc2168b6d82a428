package io.foldlake.server.staging;

import static io.foldlake.server.staging.ContentHasher.mixValue;

import io.foldlake.format.Bytes;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.ChangeBatch;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.LongColumn;
import io.foldlake.format.SchemaConversion;
import io.foldlake.format.TableSchema;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Hashes each column of a commit by itself, as the sum of its values times a weight that depends on
 * the row's index and operation. A column of nulls has the hash 0, like an absent one, and widening
 * keeps the hash. Of strings and binary values it covers only the lengths.
 */
final class ColumnHasher {
  private static final long NON_NULL_MARKER = 0xE7037ED1A0B428DBL;

  private final List<ColumnDefinition> definitions;
  private final long[] sums;
  private final List<Integer> keyIndexes;
  private long zeroKeyDeleteWeight;
  private long previousRowCount;

  ColumnHasher(TableSchema schema) {
    definitions = schema.columns();
    keyIndexes = schema.keyIndexes();
    sums = new long[definitions.size()];
  }

  void addChanges(ChangeBatch changes) {
    int rowCount = changes.rows().rowCount();
    long[] weights = new long[rowCount];
    long upsertWeight = 0;
    for (int row = 0; row < rowCount; row++) {
      boolean isDelete = changes.deletes().get(row);
      weights[row] =
          mixValue(2 * (previousRowCount + row) + (isDelete ? 1 : 0), NON_NULL_MARKER) | 1;
      upsertWeight += isDelete ? 0 : weights[row];
      zeroKeyDeleteWeight += isDelete && hasZeroKey(changes, row) ? weights[row] : 0;
    }
    previousRowCount += rowCount;
    for (int index = 0; index < sums.length; index++) {
      Column column = changes.rows().columns().get(index);
      long nonNullWeight = upsertWeight;
      for (int row = 0; column.validity() != null && row < rowCount; row++) {
        nonNullWeight -= column.isNull(row) && !changes.deletes().get(row) ? weights[row] : 0;
      }
      sums[index] +=
          NON_NULL_MARKER * nonNullWeight
              + sumValues(column, definitions.get(index).type(), weights);
    }
  }

  private boolean hasZeroKey(ChangeBatch changes, int row) {
    for (int index : keyIndexes) {
      long value =
          switch (changes.rows().columns().get(index)) {
            case LongColumn longs -> longs.values()[row];
            case BytesColumn bytes
                when definitions.get(index).type().kind() == ColumnType.Kind.DECIMAL ->
                reduceWideDecimal(bytes, row);
            case BytesColumn bytes -> bytes.offsets()[row + 1] - bytes.offsets()[row];
          };
      if (value != 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the hash of the deletes that add nothing to any column, or 0 if there are none. */
  long getZeroKeyDeleteHash() {
    return mixValue(zeroKeyDeleteWeight, 0);
  }

  /** Returns a new, modifiable map. */
  Map<Integer, Long> getHashesByFieldId() {
    Map<Integer, Long> hashes = new HashMap<>();
    for (int index = 0; index < sums.length; index++) {
      hashes.put(definitions.get(index).fieldId(), mixValue(sums[index], 0));
    }
    return hashes;
  }

  private static long sumValues(Column column, ColumnType type, long[] weights) {
    return switch (column) {
      case LongColumn longs when type.kind() == ColumnType.Kind.FLOAT -> {
        long[] values = Arrays.copyOf(longs.values(), weights.length);
        SchemaConversion.widenFloats(values, values.length);
        yield sumProducts(values, weights);
      }
      case LongColumn longs -> sumProducts(longs.values(), weights);
      case BytesColumn bytes when type.kind() == ColumnType.Kind.DECIMAL -> {
        long[] values = new long[weights.length];
        Arrays.setAll(values, row -> reduceWideDecimal(bytes, row));
        yield sumProducts(values, weights);
      }
      case BytesColumn bytes -> {
        long sum = 0;
        for (int row = 0; row < weights.length; row++) {
          sum += (bytes.offsets()[row + 1] - bytes.offsets()[row]) * weights[row];
        }
        yield sum;
      }
    };
  }

  /** The shift keeps two changes of a high bit, such as a sign, from cancelling each other. */
  private static long sumProducts(long[] values, long[] weights) {
    long sum = 0;
    for (int row = 0; row < weights.length; row++) {
      sum += (values[row] ^ (values[row] >>> 32)) * weights[row];
    }
    return sum;
  }

  /** Returns the value itself if it fits 64 bits. */
  private static long reduceWideDecimal(BytesColumn column, int row) {
    int offset = column.offsets()[row];
    if (offset == column.offsets()[row + 1]) {
      return 0;
    }
    long low = Bytes.getBigEndianLong(column.data(), offset + Long.BYTES);
    return low + mixValue(Bytes.getBigEndianLong(column.data(), offset), low >> 63);
  }
}
