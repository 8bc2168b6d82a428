package io.foldlake.benchmarks.verification;

import static io.foldlake.benchmarks.workload.ShipmentBatchBuilder.viewBuffer;

import io.foldlake.benchmarks.workload.Hashing;
import io.foldlake.benchmarks.workload.MergeRule;
import io.foldlake.benchmarks.workload.ShipmentSchema;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/** Computes the digests of Arrow batches, one column at a time. Not thread-safe. */
public final class RowHasher {
  private static final byte[] FILTER_STATUS =
      Projection.FILTER_STATUS.getBytes(StandardCharsets.US_ASCII);

  private final Projection projection;
  private final List<String> columns;
  private long[] hashes = new long[0];

  public RowHasher(Projection projection) {
    this.projection = projection;
    columns = projection.columns();
  }

  /**
   * Returns the digest of the projection of a batch. With a {@code _kind} column, the rows of kind
   * -U and -D count negatively.
   */
  public Digest computeDigest(VectorSchemaRoot batch) {
    int rowCount = batch.getRowCount();
    if (rowCount == 0) {
      return Digest.EMPTY;
    }
    hashRows(batch);
    VarCharVector kinds = (VarCharVector) batch.getVector("_kind");
    ByteBuffer kindOffsets = kinds == null ? null : viewBuffer(kinds.getOffsetBuffer());
    ByteBuffer kindBytes = kinds == null ? null : viewBuffer(kinds.getDataBuffer());
    VarCharVector statuses = (VarCharVector) batch.getVector(ShipmentSchema.STATUS);
    ByteBuffer statusOffsets =
        projection.isFiltered() ? viewBuffer(statuses.getOffsetBuffer()) : null;
    ByteBuffer statusBytes = projection.isFiltered() ? viewBuffer(statuses.getDataBuffer()) : null;
    ByteBuffer charges =
        columns.contains(ShipmentSchema.CHARGE)
            ? viewBuffer(batch.getVector(ShipmentSchema.CHARGE).getDataBuffer())
            : null;
    long signedRowCount = 0;
    long hashSum = 0;
    long chargeCents = 0;
    for (int row = 0; row < rowCount; row++) {
      if (statusOffsets != null
          && statusBytes != null
          && !matchesFilter(statusOffsets, statusBytes, row)) {
        continue;
      }
      // '+' is 43 and '-' is 45.
      long sign =
          kindOffsets == null || kindBytes == null
              ? 1
              : 44 - kindBytes.get(kindOffsets.getInt(row * 4));
      signedRowCount += sign;
      hashSum += sign * Hashing.mixBits(hashes[row]);
      chargeCents += charges == null ? 0 : sign * charges.getLong(row * 16);
    }
    return new Digest(signedRowCount, projection.isFiltered() ? 0 : hashSum, chargeCents);
  }

  private static boolean matchesFilter(ByteBuffer offsets, ByteBuffer bytes, int row) {
    int start = offsets.getInt(row * 4);
    boolean matches = offsets.getInt(row * 4 + 4) - start == FILTER_STATUS.length;
    for (int i = 0; matches && i < FILTER_STATUS.length; i++) {
      matches = bytes.get(start + i) == FILTER_STATUS[i];
    }
    return matches;
  }

  private void hashRows(VectorSchemaRoot batch) {
    int rowCount = batch.getRowCount();
    if (hashes.length < rowCount) {
      hashes = new long[2 * rowCount];
    }
    Arrays.fill(hashes, 0, rowCount, 0);
    for (String column : columns) {
      FieldVector vector = batch.getVector(column);
      // A partial update leaves nulls, which are hashed as 0 or empty.
      if (vector == null
          || (vector.getNullCount() > 0 && !MergeRule.CONSTANT_COLUMNS.contains(column))) {
        throw new IllegalStateException(
            "A batch lacks values that were written: column=%s schema=%s"
                .formatted(column, batch.getSchema()));
      }
      if (vector instanceof VarCharVector strings) {
        hashStrings(
            viewBuffer(strings.getOffsetBuffer()), viewBuffer(strings.getDataBuffer()), rowCount);
      } else {
        hashFixedWidth(
            viewBuffer(vector.getDataBuffer()),
            ((BaseFixedWidthVector) vector).getTypeWidth(),
            rowCount);
      }
    }
  }

  private void hashFixedWidth(ByteBuffer values, int widthBytes, int rowCount) {
    if (widthBytes == Integer.BYTES) {
      for (int row = 0; row < rowCount; row++) {
        hashes[row] = combineWord(hashes[row], values.getInt(row * Integer.BYTES));
      }
      return;
    }
    for (int offset = 0; offset < widthBytes; offset += Long.BYTES) {
      for (int row = 0; row < rowCount; row++) {
        hashes[row] = combineWord(hashes[row], values.getLong(row * widthBytes + offset));
      }
    }
  }

  private void hashStrings(ByteBuffer offsets, ByteBuffer bytes, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int position = offsets.getInt(row * Integer.BYTES);
      int end = offsets.getInt((row + 1) * Integer.BYTES);
      long hash = combineWord(hashes[row], end - position);
      for (; end - position >= Long.BYTES; position += Long.BYTES) {
        hash = combineWord(hash, bytes.getLong(position));
      }
      hashes[row] = combineWord(hash, readTail(bytes, position, end - position));
    }
  }

  /** Reads fewer than 8 bytes as a little-endian word. */
  private static long readTail(ByteBuffer bytes, int position, int length) {
    if (position + Long.BYTES <= bytes.limit()) {
      return bytes.getLong(position) & ((1L << (8 * length)) - 1);
    }
    long word = 0;
    for (int i = 0; i < length; i++) {
      word |= (bytes.get(position + i) & 0xFFL) << (8 * i);
    }
    return word;
  }

  /** A bijection in each argument, so a single wrong word always changes a row's hash. */
  private static long combineWord(long hash, long word) {
    return Long.rotateLeft((hash ^ word) * 0x9E3779B97F4A7C15L, 31);
  }
}
