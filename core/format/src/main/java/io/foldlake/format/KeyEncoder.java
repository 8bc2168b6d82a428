package io.foldlake.format;

import java.util.List;

/** Builds the canonical key encoding that docs/formats/data-file.md specifies. */
final class KeyEncoder {
  private KeyEncoder() {}

  static KeyColumn encodeKeys(TableSchema schema, RowBatch keyRows) {
    int rowCount = keyRows.rowCount();
    List<Column> parts = keyRows.columns();
    if (parts.size() == 1 && parts.getFirst() instanceof LongColumn longs) {
      long[] values = longs.values();
      long[] prefixes = new long[rowCount];
      for (int row = 0; row < rowCount; row++) {
        prefixes[row] = values[row] ^ Long.MIN_VALUE;
      }
      return new KeyColumn(rowCount, prefixes, null);
    }
    if (parts.size() == 1 && !hasFixedLength(schema, 0)) {
      return KeyColumn.wrapEncodings((BytesColumn) parts.getFirst());
    }

    // positions[row] is first the length of a key, and then the offset of its next part.
    int[] positions = new int[rowCount];
    boolean[] hasZeroBytes = new boolean[parts.size()];
    int fixedBytes = 0;
    for (int part = 0; part < parts.size(); part++) {
      if (parts.get(part) instanceof BytesColumn bytes) {
        boolean isEscaped = isEscaped(schema, part);
        hasZeroBytes[part] =
            isEscaped && countZeroBytes(bytes.data(), 0, bytes.offsets()[rowCount]) > 0;
        addLengths(bytes, hasZeroBytes[part], positions);
        fixedBytes += isEscaped ? 2 : 0;
      } else {
        fixedBytes += Long.BYTES;
      }
    }
    int[] offsets = new int[rowCount + 1];
    long sizeBytes = 0;
    for (int row = 0; row < rowCount; row++) {
      sizeBytes += (long) positions[row] + fixedBytes;
      positions[row] = offsets[row];
      offsets[row + 1] = (int) sizeBytes;
    }
    byte[] data = Bytes.allocatePadded(sizeBytes);
    for (int part = 0; part < parts.size(); part++) {
      switch (parts.get(part)) {
        case LongColumn longs -> appendLongs(longs.values(), data, positions);
        case BytesColumn bytes ->
            appendBytes(
                bytes,
                hasZeroBytes[part],
                isEscaped(schema, part) ? 2 : 0,
                hasFixedLength(schema, part),
                data,
                positions);
      }
    }
    return KeyColumn.wrapEncodings(new BytesColumn(rowCount, offsets, data, null));
  }

  /** A UUID is encoded as a wide decimal, from which the layout of a file cannot tell it. */
  private static boolean hasFixedLength(TableSchema schema, int part) {
    return schema.columns().get(schema.keyIndexes().get(part)).type().hasFixedLength();
  }

  private static boolean isEscaped(TableSchema schema, int part) {
    return part < schema.keyIndexes().size() - 1 && !hasFixedLength(schema, part);
  }

  private static void addLengths(BytesColumn column, boolean hasZeroBytes, int[] lengths) {
    int[] offsets = column.offsets();
    for (int row = 0; row < lengths.length; row++) {
      lengths[row] +=
          offsets[row + 1]
              - offsets[row]
              + (hasZeroBytes ? countZeroBytes(column.data(), offsets[row], offsets[row + 1]) : 0);
    }
  }

  private static int countZeroBytes(byte[] data, int from, int to) {
    long lowBits = 0x7F7F7F7F7F7F7F7FL;
    int count = 0;
    int offset = from;
    for (; offset <= to - Long.BYTES; offset += Long.BYTES) {
      long word = Bytes.getLong(data, offset);
      count += Long.bitCount(~(((word & lowBits) + lowBits) | word | lowBits));
    }
    for (; offset < to; offset++) {
      count += data[offset] == 0 ? 1 : 0;
    }
    return count;
  }

  private static void appendLongs(long[] values, byte[] data, int[] positions) {
    for (int row = 0; row < positions.length; row++) {
      Bytes.putBigEndianLong(data, positions[row], values[row] ^ Long.MIN_VALUE);
      positions[row] += Long.BYTES;
    }
  }

  private static void appendBytes(
      BytesColumn column,
      boolean hasZeroBytes,
      int terminatorBytes,
      boolean hasFixedLength,
      byte[] data,
      int[] positions) {
    int[] offsets = column.offsets();
    byte[] source = column.data();
    for (int row = 0; row < positions.length; row++) {
      int position = positions[row];
      if (hasZeroBytes) {
        for (int offset = offsets[row]; offset < offsets[row + 1]; offset++) {
          data[position++] = source[offset];
          if (source[offset] == 0) {
            data[position++] = -1;
          }
        }
      } else {
        int length = offsets[row + 1] - offsets[row];
        System.arraycopy(source, offsets[row], data, position, length);
        if (hasFixedLength) {
          data[position] ^= Byte.MIN_VALUE;
        }
        position += length;
      }
      positions[row] = position + terminatorBytes;
    }
  }
}
