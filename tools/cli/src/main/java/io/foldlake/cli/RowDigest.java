package io.foldlake.cli;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.UuidVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.complex.ListVector;

/**
 * An order-independent digest of a multiset of rows of any schema: their count and the sum of their
 * 64-bit hashes. A retraction subtracts, so a snapshot plus a changelog has the digest of their
 * fold. Thread-safe.
 */
final class RowDigest {
  private final List<String> columns;
  private final AtomicLong rowCount = new AtomicLong();
  private final AtomicLong hashSum = new AtomicLong();

  RowDigest(List<String> columns) {
    this.columns = columns;
  }

  /** Adds the rows, except that those whose {@code _kind} is -U or -D are subtracted. */
  void addBatch(VectorSchemaRoot batch) {
    long[] hashes = new long[batch.getRowCount()];
    for (String column : columns) {
      hashColumn(batch.getVector(column), hashes);
    }
    VarCharVector kinds = (VarCharVector) batch.getVector("_kind");
    long count = 0;
    long sum = 0;
    for (int row = 0; row < hashes.length; row++) {
      long sign =
          kinds != null && kinds.getDataBuffer().getByte(kinds.getStartOffset(row)) == '-' ? -1 : 1;
      count += sign;
      sum += sign * hashes[row];
    }
    rowCount.addAndGet(count);
    hashSum.addAndGet(sum);
  }

  void addDigest(RowDigest other) {
    rowCount.addAndGet(other.getRowCount());
    hashSum.addAndGet(other.hashSum.get());
  }

  long getRowCount() {
    return rowCount.get();
  }

  boolean matchesDigest(RowDigest other) {
    return getRowCount() == other.getRowCount() && hashSum.get() == other.hashSum.get();
  }

  @Override
  public String toString() {
    return "row_count=%d digest=%016x".formatted(getRowCount(), hashSum.get());
  }

  private static void hashColumn(FieldVector vector, long[] hashes) {
    for (int row = 0; row < hashes.length; row++) {
      hashes[row] = hashValue(hashes[row], vector, row);
    }
  }

  private static long hashValue(long seed, FieldVector vector, int row) {
    if (vector.isNull(row)) {
      return mixWord(seed, -1);
    }
    return switch (vector) {
      case BitVector booleans -> mixWord(seed, booleans.get(row));
      case BaseVariableWidthVector values ->
          hashBytes(
              seed, values.getDataBuffer(), values.getStartOffset(row), values.getEndOffset(row));
      case BaseFixedWidthVector values -> {
        long width = values.getTypeWidth();
        yield hashBytes(seed, values.getDataBuffer(), row * width, (row + 1) * width);
      }
      case UuidVector uuids -> hashValue(seed, uuids.getUnderlyingVector(), row);
      case ListVector lists -> {
        int end = lists.getElementEndIndex(row);
        long hash = mixWord(seed, (long) end - lists.getElementStartIndex(row));
        for (int index = lists.getElementStartIndex(row); index < end; index++) {
          hash = hashValue(hash, lists.getDataVector(), index);
        }
        yield hash;
      }
      default -> {
        long hash = mixWord(seed, 0);
        for (FieldVector field : vector.getChildrenFromFields()) {
          hash = hashValue(hash, field, row);
        }
        yield hash;
      }
    };
  }

  private static long hashBytes(long seed, ArrowBuf data, long start, long end) {
    long hash = mixWord(seed, end - start);
    long position = start;
    for (; end - position >= Long.BYTES; position += Long.BYTES) {
      hash = mixWord(hash, data.getLong(position));
    }
    long tail = 0;
    for (; position < end; position++) {
      tail = tail << 8 | (data.getByte(position) & 0xFF);
    }
    return mixWord(hash, tail);
  }

  /** One step of SplitMix64, which is a bijection in each argument. */
  private static long mixWord(long hash, long word) {
    long bits = (hash ^ word) + 0x9E3779B97F4A7C15L;
    bits = (bits ^ bits >>> 30) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ bits >>> 27) * 0x94D049BB133111EBL;
    return bits ^ bits >>> 31;
  }
}
