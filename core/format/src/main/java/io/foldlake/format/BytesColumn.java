package io.foldlake.format;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * UTF-8 strings, binary values, and decimals of over 18 digits as 16 bytes of big-endian two's
 * complement. Row {@code i} is {@code data[offsets[i], offsets[i + 1])}, and {@code offsets[0]} is
 * 0. A null is empty.
 *
 * <p>A column that has {@link #codes} builds those two arrays at their first use. Its sizes are
 * those of the arrays too.
 */
public final class BytesColumn implements Column {
  private final int rowCount;
  private final int @Nullable [] offsets;
  private final byte @Nullable [] data;
  private final long @Nullable [] validity;
  private final @Nullable DictionaryCodes codes;

  public BytesColumn(int rowCount, int[] offsets, byte[] data, long @Nullable [] validity) {
    this.rowCount = rowCount;
    this.offsets = offsets;
    this.data = data;
    this.validity = validity;
    codes = null;
  }

  /** Creates a column with a row for each of {@code codes}. A null has the code 0. */
  public BytesColumn(StringDictionary dictionary, char[] codes, long @Nullable [] validity) {
    rowCount = codes.length;
    offsets = null;
    data = null;
    this.validity = validity;
    this.codes = new DictionaryCodes(dictionary, codes);
  }

  @Override
  public int rowCount() {
    return rowCount;
  }

  public int[] offsets() {
    return offsets != null ? offsets : requireNonNull(codes).getDecodedValues().offsets();
  }

  public byte[] data() {
    return data != null ? data : requireNonNull(codes).getDecodedValues().data();
  }

  @Override
  public long @Nullable [] validity() {
    return validity;
  }

  @Override
  public @Nullable DictionaryCodes codes() {
    return codes;
  }

  @Override
  public long getSizeBytes() {
    return getSizeBytes(0, rowCount);
  }

  /** Returns the size of the rows {@code [from, to)}, with their offsets. */
  public long getSizeBytes(int from, int to) {
    return (long) Integer.BYTES * (to - from) + sumLengths(from, to);
  }

  /** Returns the size of the values of the rows {@code [from, to)}. */
  public long sumLengths(int from, int to) {
    return offsets != null
        ? offsets[to] - offsets[from]
        : requireNonNull(codes).sumLengths(from, to);
  }

  /** Returns an upper bound of the length of any value. */
  public int computeMaxLength() {
    if (offsets == null) {
      return StringDictionary.MAX_ENTRY_BYTES;
    }
    int maxLength = 0;
    for (int row = 0; row < rowCount; row++) {
      maxLength = Math.max(maxLength, offsets[row + 1] - offsets[row]);
    }
    return maxLength;
  }

  /** Returns a copy of a value. */
  public byte[] getBytes(int row) {
    return Arrays.copyOfRange(data(), offsets()[row], offsets()[row + 1]);
  }

  /** Compares two values as unsigned bytes. */
  public int compareValue(int row, BytesColumn other, int otherRow) {
    int[] ownOffsets = offsets();
    int[] otherOffsets = other.offsets();
    return Arrays.compareUnsigned(
        data(),
        ownOffsets[row],
        ownOffsets[row + 1],
        other.data(),
        otherOffsets[otherRow],
        otherOffsets[otherRow + 1]);
  }
}
