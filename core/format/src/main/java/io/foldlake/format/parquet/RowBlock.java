package io.foldlake.format.parquet;

import io.foldlake.format.Bytes;
import java.util.zip.CRC32C;

/**
 * Consecutive rows of a {@link RowFile} with all their columns, as docs/formats/row-file.md
 * specifies.
 */
final class RowBlock {
  static final int PAGE_BYTES = 4096;
  static final int CHECKSUM_BYTES = Integer.BYTES;

  /** A column's flags, base and length of byte array content. */
  static final int COLUMN_HEADER_BYTES = 1 + Long.BYTES + Integer.BYTES;

  static final int HAS_NULLS = 0x80;

  final int firstRow;
  final int rowCount;
  final byte[] data;
  private final int[] columnStarts;

  /** {@code data} is a verified block, followed by padding. */
  RowBlock(byte[] data, int firstRow, int rowCount, int columnCount) {
    this.data = data;
    this.firstRow = firstRow;
    this.rowCount = rowCount;
    columnStarts = new int[columnCount];
    for (int column = 0, start = CHECKSUM_BYTES + rowCount; column < columnCount; column++) {
      columnStarts[column] = start;
      start = getContentStart(column) + getContentBytes(column);
    }
  }

  /** Returns the checksum of a block of {@code length} bytes, which depends on its location. */
  static int computeChecksum(byte[] data, int offset, int length, int fileId, int firstPage) {
    CRC32C crc = new CRC32C();
    crc.update(data, offset + CHECKSUM_BYTES, length - CHECKSUM_BYTES);
    return (int) crc.getValue() + fileId * 0x9E3779B1 + firstPage;
  }

  int getSizeBytes() {
    return 2 * Block.OBJECT_OVERHEAD_BYTES + data.length + Integer.BYTES * columnStarts.length;
  }

  static byte computeTag(long keyHash) {
    return (byte) (keyHash >>> 32);
  }

  /**
   * Returns the first row of the block from {@code row} on that has {@code tag}, or the row count.
   */
  int findTag(byte tag, int row) {
    while (row < rowCount && data[CHECKSUM_BYTES + row] != tag) {
      row++;
    }
    return row;
  }

  /** Returns a block of only {@code row}, which has no checksum or tag. */
  RowBlock extractRow(int row) {
    int sizeBytes = CHECKSUM_BYTES + 1 + columnStarts.length * (COLUMN_HEADER_BYTES + 1);
    for (int column = 0; column < columnStarts.length; column++) {
      sizeBytes += getContentBytes(column) == 0 ? 0 : (int) getValue(column, row);
    }
    byte[] copy = Bytes.allocatePadded(sizeBytes);
    for (int column = 0, start = CHECKSUM_BYTES + 1; column < columnStarts.length; column++) {
      // With a bit width of 0, the base is the value.
      long value = getValue(column, row);
      int length = getContentBytes(column) == 0 ? 0 : (int) value;
      boolean isNull = isNull(column, row);
      copy[start] = (byte) (isNull ? HAS_NULLS : 0);
      Bytes.putLong(copy, start + 1, value);
      Bytes.putInt(copy, start + 1 + Long.BYTES, length);
      start += COLUMN_HEADER_BYTES + (isNull ? 1 : 0);
      if (length > 0) {
        copyBytes(column, row, copy, start, length);
        start += length;
      }
    }
    return new RowBlock(copy, firstRow + row, 1, columnStarts.length);
  }

  boolean isNull(int column, int row) {
    int start = columnStarts[column];
    return (data[start] & HAS_NULLS) != 0
        && (BitPacking.getBits(data, start + COLUMN_HEADER_BYTES, row) & 1) == 0;
  }

  /** Returns a number, a dictionary code, or the length of a byte array. */
  long getValue(int column, int row) {
    int bitWidth = getBitWidth(column);
    long bits = BitPacking.getBits(data, getValuesStart(column), row * bitWidth);
    return getBase(column) + (bitWidth == Long.SIZE ? bits : bits & ((1L << bitWidth) - 1));
  }

  void copyBytes(int column, int row, byte[] target, int targetOffset, int length) {
    long offset =
        row * getBase(column)
            + BitPacking.sumValues(data, getValuesStart(column), getBitWidth(column), 0, row);
    System.arraycopy(data, getContentStart(column) + (int) offset, target, targetOffset, length);
  }

  private int getContentBytes(int column) {
    return Bytes.getInt(data, columnStarts[column] + 1 + Long.BYTES);
  }

  private int getBitWidth(int column) {
    return data[columnStarts[column]] & (HAS_NULLS - 1);
  }

  private long getBase(int column) {
    return Bytes.getLong(data, columnStarts[column] + 1);
  }

  private int getValuesStart(int column) {
    int start = columnStarts[column];
    return start
        + COLUMN_HEADER_BYTES
        + ((data[start] & HAS_NULLS) == 0 ? 0 : BitPacking.getSizeBytes(rowCount, 1));
  }

  private int getContentStart(int column) {
    return getValuesStart(column) + BitPacking.getSizeBytes(rowCount, getBitWidth(column));
  }
}
