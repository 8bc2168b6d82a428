package io.foldlake.client;

import io.foldlake.common.KeyHash;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.TimeMicroVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.UuidVector;
import org.apache.arrow.vector.VariableWidthFieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/**
 * The bucket of a key, as docs/formats/data-file.md defines it. It only routes requests: a key in
 * another type than its column's can get another bucket, and still gets the right answer.
 */
final class KeyBuckets {
  private static final int MAX_LONG_DECIMAL_PRECISION = 18;

  private KeyBuckets() {}

  /** Returns the bucket of {@code row}, or -1 if that has no key in a known encoding. */
  static int findBucket(VectorSchemaRoot keys, int row, List<String> primaryKey, int bucketCount) {
    ByteArrayOutputStream encoding = new ByteArrayOutputStream();
    for (int index = 0; index < primaryKey.size(); index++) {
      FieldVector vector = keys.getVector(primaryKey.get(index));
      if (vector == null || vector.isNull(row) || vector.getField().getDictionary() != null) {
        return -1;
      }
      Long number = findNumber(vector, row);
      if (number != null && primaryKey.size() == 1) {
        return KeyHash.getBucket(KeyHash.hashLong(number), bucketCount);
      } else if (number != null) {
        encoding.writeBytes(
            ByteBuffer.allocate(Long.BYTES).putLong(number ^ Long.MIN_VALUE).array());
      } else if (vector instanceof DecimalVector decimals) {
        BigInteger unscaled = decimals.getObject(row).unscaledValue();
        encoding.writeBytes(
            ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(unscaled.shiftRight(Long.SIZE).longValue() ^ Long.MIN_VALUE)
                .putLong(unscaled.longValue())
                .array());
      } else if (vector instanceof UuidVector uuids) {
        byte[] bytes = uuids.getUnderlyingVector().getObject(row);
        bytes[0] ^= Byte.MIN_VALUE;
        encoding.writeBytes(bytes);
      } else if (vector instanceof VariableWidthFieldVector values) {
        writeBytes(values.get(row), index == primaryKey.size() - 1, encoding);
      } else {
        return -1;
      }
    }
    return KeyHash.getBucket(
        KeyHash.hashBytes(encoding.toByteArray(), 0, encoding.size()), bucketCount);
  }

  private static @Nullable Long findNumber(FieldVector vector, int row) {
    if (vector instanceof BaseIntVector integers) {
      return integers.getValueAsLong(row);
    } else if (vector instanceof TimeStampVector timestamps) {
      return timestamps.get(row);
    } else if (vector instanceof TimeMicroVector times) {
      return times.get(row);
    } else if (vector instanceof DateDayVector dates) {
      return (long) dates.get(row);
    } else if (vector instanceof BitVector booleans) {
      return (long) booleans.get(row);
    } else if (vector instanceof DecimalVector decimals
        && decimals.getPrecision() <= MAX_LONG_DECIMAL_PRECISION) {
      return decimals.getObject(row).unscaledValue().longValue();
    }
    return null;
  }

  private static void writeBytes(
      byte[] value, boolean isLastColumn, ByteArrayOutputStream encoding) {
    for (byte element : value) {
      encoding.write(element);
      if (element == 0 && !isLastColumn) {
        encoding.write(0xFF);
      }
    }
    if (!isLastColumn) {
      encoding.writeBytes(new byte[2]);
    }
  }
}
