package io.foldlake.format.parquet;

import static java.util.Objects.requireNonNull;

import io.foldlake.format.BytesColumn;
import io.foldlake.format.KeyColumn;

/**
 * The parsed form of one block of a file. Immutable, so it can be published through a data race.
 */
abstract sealed class Block permits DataPage, Dictionary, Block.Raw, Block.Fences {
  static final int OBJECT_OVERHEAD_BYTES = 64;

  /**
   * Returns the heap that this block needs, now or later, apart from the array that it was read
   * from.
   */
  abstract long getExtraSizeBytes();

  /** Returns whether this block keeps the array that it was read from reachable. */
  abstract boolean retainsArray(byte[] array);

  /** Bytes that are used in place. */
  static final class Raw extends Block {
    final byte[] data;
    final int start;
    final int end;

    Raw(byte[] data, int start, int end) {
      this.data = data;
      this.start = start;
      this.end = end;
    }

    @Override
    long getExtraSizeBytes() {
      return OBJECT_OVERHEAD_BYTES;
    }

    @Override
    boolean retainsArray(byte[] array) {
      return true;
    }
  }

  /** The first key of each {@link KeyGroup}. */
  static final class Fences extends Block {
    final KeyColumn keys;

    Fences(BytesColumn encodings) {
      keys = KeyColumn.wrapEncodings(encodings);
    }

    @Override
    long getExtraSizeBytes() {
      return 3L * OBJECT_OVERHEAD_BYTES
          + (long) keys.rowCount() * Long.BYTES
          + requireNonNull(keys.encodings()).getSizeBytes();
    }

    @Override
    boolean retainsArray(byte[] array) {
      return false;
    }
  }
}
