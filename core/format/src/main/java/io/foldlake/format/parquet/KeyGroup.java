package io.foldlake.format.parquet;

/**
 * A hash table from key hash to row, for one group of consecutive rows. It is built in memory at
 * the first search in the group, and makes a search independent of the types, lengths and encodings
 * of the key columns.
 */
final class KeyGroup {
  static final int ROW_SHIFT = 10;
  static final int ROW_COUNT = 1 << ROW_SHIFT;
  static final long BYTES_PER_ROW = 2L * Character.BYTES;

  /**
   * Each slot is 0, or a nonzero 6-bit tag above the row's index in the group. Collisions use
   * linear probing.
   */
  final char[] slots;

  KeyGroup(long[] hashes) {
    char[] table = new char[4 * Integer.highestOneBit(Math.max(1, hashes.length - 1))];
    for (int row = 0; row < hashes.length; row++) {
      int slot = getFirstSlot(hashes[row], table);
      while (table[slot] != 0) {
        slot = (slot + 1) & (table.length - 1);
      }
      table[slot] = (char) (getTag(hashes[row]) << ROW_SHIFT | row);
    }
    slots = table;
  }

  static int getFirstSlot(long hash, char[] slots) {
    return (int) (hash >>> 32) & (slots.length - 1);
  }

  static int getTag(long hash) {
    return Math.max(1, (int) hash & 0x3F);
  }

  long getSizeBytes() {
    return Block.OBJECT_OVERHEAD_BYTES + (long) slots.length * Character.BYTES;
  }
}
