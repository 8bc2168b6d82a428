package io.foldlake.format.parquet;

import io.foldlake.format.Bytes;

/** Parquet's split-block bloom filter, which is read and cached in parts. */
final class BloomFilter {
  static final int BLOCK_BYTES = 32;
  static final int PART_SHIFT = 14;
  static final int PART_BYTES = 1 << PART_SHIFT;
  private static final int MIN_BITS_PER_KEY = 9;

  private BloomFilter() {}

  /** Returns a power of two, which some Parquet readers require. */
  static int getSizeBytes(int keyCount) {
    int minSizeBytes = (int) Math.max(BLOCK_BYTES, (long) keyCount * MIN_BITS_PER_KEY / Byte.SIZE);
    return 2 * Integer.highestOneBit(minSizeBytes - 1);
  }

  static int getPartCount(int sizeBytes) {
    return Math.ceilDiv(sizeBytes, PART_BYTES);
  }

  /** Returns the offset in the filter of the 32 bytes for {@code hash}. */
  static int getOffset(long hash, int sizeBytes) {
    return (int) (((hash >>> 32) * sizeBytes) >>> 32) & -BLOCK_BYTES;
  }

  static void insertHashes(byte[] filter, long[] hashes) {
    for (long hash : hashes) {
      int offset = getOffset(hash, filter.length);
      int key = (int) hash;
      Bytes.putLong(filter, offset, Bytes.getLong(filter, offset) | getMask0(key));
      Bytes.putLong(filter, offset + 8, Bytes.getLong(filter, offset + 8) | getMask1(key));
      Bytes.putLong(filter, offset + 16, Bytes.getLong(filter, offset + 16) | getMask2(key));
      Bytes.putLong(filter, offset + 24, Bytes.getLong(filter, offset + 24) | getMask3(key));
    }
  }

  /**
   * Returns 1 if the 32 bytes at {@code offset} can contain {@code hash}, else 0. Has no branch on
   * the bytes, so cache misses overlap.
   */
  static int probeHash(byte[] data, int offset, long hash) {
    int key = (int) hash;
    long missingBits =
        (getMask0(key) & ~Bytes.getLong(data, offset))
            | (getMask1(key) & ~Bytes.getLong(data, offset + 8))
            | (getMask2(key) & ~Bytes.getLong(data, offset + 16))
            | (getMask3(key) & ~Bytes.getLong(data, offset + 24));
    return Long.numberOfLeadingZeros(missingBits) >>> 6;
  }

  private static long getMask0(int key) {
    return getMask(key, 0x47b6137b, 0x44974d91);
  }

  private static long getMask1(int key) {
    return getMask(key, 0x8824ad5b, 0xa2b7289d);
  }

  private static long getMask2(int key) {
    return getMask(key, 0x705495c7, 0x2df1424b);
  }

  private static long getMask3(int key) {
    return getMask(key, 0x9efc4947, 0x5c6bfb31);
  }

  /** Returns the bits of two adjacent 32-bit words. */
  private static long getMask(int key, int lowSalt, int highSalt) {
    return 1L << ((key * lowSalt) >>> 27) | 1L << 32 << ((key * highSalt) >>> 27);
  }
}
