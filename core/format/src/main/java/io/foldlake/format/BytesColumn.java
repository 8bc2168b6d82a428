package io.foldlake.format;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * UTF-8 strings, binary values, and decimals of over 18 digits as 16 bytes of big-endian two's
 * complement. Row {@code i} is {@code data[offsets[i], offsets[i + 1])}, and {@code offsets[0]} is
 * 0. A null is empty.
 */
public record BytesColumn(int rowCount, int[] offsets, byte[] data, long @Nullable [] validity)
    implements Column {
  @Override
  public long getSizeBytes() {
    return (long) rowCount * Integer.BYTES + offsets[rowCount];
  }

  /** Returns a copy of a value. */
  public byte[] getBytes(int row) {
    return Arrays.copyOfRange(data, offsets[row], offsets[row + 1]);
  }

  /** Compares two values as unsigned bytes. */
  public int compareValue(int row, BytesColumn other, int otherRow) {
    return Arrays.compareUnsigned(
        data,
        offsets[row],
        offsets[row + 1],
        other.data,
        other.offsets[otherRow],
        other.offsets[otherRow + 1]);
  }
}
