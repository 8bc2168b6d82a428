package io.foldlake.format;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Unaligned access to byte arrays, little-endian unless a name says otherwise. */
public final class Bytes {
  /**
   * The spare bytes after the end of an array's content that let short values move as whole words.
   */
  public static final int PADDING_BYTES = 16;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private Bytes() {}

  public static long getLong(byte[] data, int offset) {
    return (long) LONGS.get(data, offset);
  }

  public static int getInt(byte[] data, int offset) {
    return (int) INTS.get(data, offset);
  }

  public static void putLong(byte[] data, int offset, long value) {
    LONGS.set(data, offset, value);
  }

  public static void putInt(byte[] data, int offset, int value) {
    INTS.set(data, offset, value);
  }

  public static long getBigEndianLong(byte[] data, int offset) {
    return Long.reverseBytes(getLong(data, offset));
  }

  public static void putBigEndianLong(byte[] data, int offset, long value) {
    putLong(data, offset, Long.reverseBytes(value));
  }

  /** Returns the first 8 bytes of {@code data[from, to)}, zero-padded; 0 if {@code from >= to}. */
  public static long getPaddedLong(byte[] data, int from, int to) {
    if (from <= data.length - Long.BYTES) {
      // Two shifts, because a single shift by 64 bits would be a shift by 0.
      int halfBitCount = Math.max(0, Math.min(to - from, Long.BYTES)) << 2;
      return getLong(data, from) & ~(-1L << halfBitCount << halfBitCount);
    }
    long value = 0;
    for (int offset = to - 1; offset >= from; offset--) {
      value = value << 8 | (data[offset] & 0xFF);
    }
    return value;
  }

  /** Returns the first 8 bytes of {@code data[from, to)}, zero-padded and big-endian. */
  public static long getPrefix(byte[] data, int from, int to) {
    return Long.reverseBytes(getPaddedLong(data, from, to));
  }

  /**
   * Copies {@code length} bytes, and may overwrite the {@link #PADDING_BYTES} after them, which
   * {@code target} must have.
   */
  public static void copyValue(
      byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
    if (length > 2 * PADDING_BYTES || sourceOffset > source.length - PADDING_BYTES) {
      System.arraycopy(source, sourceOffset, target, targetOffset, length);
      return;
    }
    copyTwoWords(source, sourceOffset, target, targetOffset);
    int tailOffset = length - PADDING_BYTES;
    if (tailOffset > 0) {
      copyTwoWords(source, sourceOffset + tailOffset, target, targetOffset + tailOffset);
    }
  }

  private static void copyTwoWords(
      byte[] source, int sourceOffset, byte[] target, int targetOffset) {
    putLong(target, targetOffset, getLong(source, sourceOffset));
    putLong(target, targetOffset + Long.BYTES, getLong(source, sourceOffset + Long.BYTES));
  }

  /** Returns an array for {@code sizeBytes} and the padding, or throws LIMIT_EXCEEDED. */
  public static byte[] allocatePadded(long sizeBytes) {
    int maxSizeBytes = Integer.MAX_VALUE - 4 * PADDING_BYTES;
    if (sizeBytes > maxSizeBytes) {
      throw new FoldlakeException(
          ErrorCode.LIMIT_EXCEEDED,
          "batch of size_bytes=%d exceeds max_size_bytes=%d".formatted(sizeBytes, maxSizeBytes));
    }
    return new byte[(int) sizeBytes + PADDING_BYTES];
  }
}
