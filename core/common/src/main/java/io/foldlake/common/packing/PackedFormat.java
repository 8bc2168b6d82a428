package io.foldlake.common.packing;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The constants of packed Arrow buffers, which docs/formats/packed-buffers.md specifies. */
public final class PackedFormat {
  /** Bounds the scratch memory of both sides. A buffer with more values is not packed. */
  public static final int MAX_VALUE_COUNT = 1 << 18;

  /** Longer strings are text, in which zstd finds the repetitions that byte planes miss. */
  public static final int MAX_STRING_BYTES = 64;

  /** The first byte of a buffer of strings. That of any other buffer is the size of a value. */
  static final int STRINGS = 0;

  // The first byte of an integer sequence.
  static final int BITS = 0;
  static final int REPEATS = 1;
  static final int DELTAS = 2;
  static final int SPLIT = 3;
  static final int DECIMALS = 4;

  static final int MAX_SPLIT_DEPTH = 3;

  /** The divisors of {@link #DECIMALS}, by exponent. All are exact. */
  static final double[] POWERS_OF_TEN = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9};

  /** The bytes after the content of an array that whole-word accesses can touch. */
  static final int PADDING_BYTES = 2 * Long.BYTES;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private PackedFormat() {}

  /**
   * Converts the plain size of a packed buffer to its length prefix, and that prefix to the size.
   * Arrow uses the prefixes from -1 upward.
   */
  public static long convertPrefix(long sizeOrPrefix) {
    return -2 - sizeOrPrefix;
  }

  static long getWord(byte[] bytes, int offset) {
    return (long) WORDS.get(bytes, offset);
  }

  static void setWord(byte[] bytes, int offset, long word) {
    WORDS.set(bytes, offset, word);
  }

  /** Returns {@code scratch} if it has {@code length} elements, or else a new array. */
  static long[] reserveLongs(long[] scratch, int length) {
    return scratch.length >= length ? scratch : new long[length + length / 4];
  }
}
