package io.foldlake.common;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * XXH64 with seed 0, the hash of Parquet bloom filters, in a form that inlines into batch loops.
 */
public final class KeyHash {
  private static final long PRIME_1 = 0x9E3779B185EBCA87L;
  private static final long PRIME_2 = 0xC2B2AE3D27D4EB4FL;
  private static final long PRIME_3 = 0x165667B19E3779F9L;
  private static final long PRIME_4 = 0x85EBCA77C2B2AE63L;
  private static final long PRIME_5 = 0x27D4EB2F165667C5L;
  private static final int STRIPE_BYTES = 32;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private KeyHash() {}

  /** Returns the bucket of a key hash, from its low half: bloom filters index by the high half. */
  public static int getBucket(long hash, int bucketCount) {
    return (int) (((hash & 0xFFFFFFFFL) * bucketCount) >>> 32);
  }

  /** Returns the hash of the 8 little-endian bytes of {@code value}. */
  public static long hashLong(long value) {
    return finishHash(addWord(PRIME_5 + Long.BYTES, value));
  }

  /** Returns the hash of {@code data[from, to)}. */
  public static long hashBytes(byte[] data, int from, int to) {
    int length = to - from;
    int offset = to - (length & (STRIPE_BYTES - 1));
    long hash = (offset > from ? hashStripes(data, from, offset) : PRIME_5) + length;
    for (; offset <= to - Long.BYTES; offset += Long.BYTES) {
      hash = addWord(hash, getLong(data, offset));
    }
    if (offset <= to - Integer.BYTES) {
      hash =
          Long.rotateLeft(
                      hash ^ (Integer.toUnsignedLong((int) INTS.get(data, offset)) * PRIME_1), 23)
                  * PRIME_2
              + PRIME_3;
      offset += Integer.BYTES;
    }
    for (; offset < to; offset++) {
      hash = Long.rotateLeft(hash ^ ((data[offset] & 0xFF) * PRIME_5), 11) * PRIME_1;
    }
    return finishHash(hash);
  }

  @SuppressWarnings("ConstantOverflow") // The algorithm is defined modulo 2^64.
  private static long hashStripes(byte[] data, int from, int to) {
    long lane1 = PRIME_1 + PRIME_2;
    long lane2 = PRIME_2;
    long lane3 = 0;
    long lane4 = -PRIME_1;
    for (int offset = from; offset < to; offset += STRIPE_BYTES) {
      lane1 = mixWord(lane1, getLong(data, offset));
      lane2 = mixWord(lane2, getLong(data, offset + 8));
      lane3 = mixWord(lane3, getLong(data, offset + 16));
      lane4 = mixWord(lane4, getLong(data, offset + 24));
    }
    long hash =
        Long.rotateLeft(lane1, 1)
            + Long.rotateLeft(lane2, 7)
            + Long.rotateLeft(lane3, 12)
            + Long.rotateLeft(lane4, 18);
    return mergeLane(mergeLane(mergeLane(mergeLane(hash, lane1), lane2), lane3), lane4);
  }

  private static long getLong(byte[] data, int offset) {
    return (long) LONGS.get(data, offset);
  }

  private static long mixWord(long lane, long word) {
    return Long.rotateLeft(lane + word * PRIME_2, 31) * PRIME_1;
  }

  private static long mergeLane(long hash, long lane) {
    return (hash ^ mixWord(0, lane)) * PRIME_1 + PRIME_4;
  }

  private static long addWord(long hash, long word) {
    return Long.rotateLeft(hash ^ mixWord(0, word), 27) * PRIME_1 + PRIME_4;
  }

  private static long finishHash(long hash) {
    hash = (hash ^ (hash >>> 33)) * PRIME_2;
    hash = (hash ^ (hash >>> 29)) * PRIME_3;
    return hash ^ (hash >>> 32);
  }
}
