package io.foldlake.format.parquet;

import io.foldlake.format.ColumnValues;
import java.util.BitSet;

/**
 * How one column of a file is stored.
 *
 * @param pageShift every page but the last has {@code 1 << pageShift} rows
 * @param fixedLength the length of a FIXED_LEN_BYTE_ARRAY value, else 0
 * @param multiplier the stored value divided by the logical value
 * @param base the first entry of a dictionary of numbers
 * @param firstPageBlock the block of the first data page; a dictionary is the block before it
 */
record ColumnLayout(
    int fieldId,
    PhysicalType physicalType,
    Encoding encoding,
    boolean isOptional,
    boolean isCompressed,
    int pageShift,
    int fixedLength,
    int multiplier,
    long base,
    int firstPageBlock) {
  static final int MAX_PAGE_SHIFT = 13;

  /** Returns the block of the page that holds {@code row}. */
  int getPageBlock(int row) {
    return firstPageBlock + (row >>> pageShift);
  }

  /** Returns whether decoding needs the dictionary page. */
  boolean needsDictionary() {
    return encoding == Encoding.DICTIONARY && physicalType == PhysicalType.BYTE_ARRAY;
  }

  int getFirstBlock() {
    return firstPageBlock - (encoding == Encoding.DICTIONARY ? 1 : 0);
  }

  /** Sets in {@code indexes} the blocks that the non-empty rows {@code [fromRow, toRow)} need. */
  void addBlocks(int fromRow, int toRow, BitSet indexes) {
    indexes.set(getPageBlock(fromRow), getPageBlock(toRow - 1) + 1);
    if (needsDictionary()) {
      indexes.set(getFirstBlock());
    }
  }

  void writeLayout(ByteWriter output) {
    output.writeVarint(fieldId);
    output.writeVarint(physicalType.parquetId);
    output.writeVarint(encoding.parquetId);
    output.writeVarint((isOptional ? 1 : 0) | (isCompressed ? 2 : 0));
    output.writeVarint(pageShift);
    output.writeVarint(fixedLength);
    output.writeVarint(multiplier);
    output.writeZigzag(base);
  }

  static ColumnLayout readLayout(ByteReader input, int firstBlock) {
    int fieldId = input.readVarint("field_id", 0, Integer.MAX_VALUE);
    PhysicalType type = PhysicalType.findType(input.readVarint("physical_type", 0, 127));
    Encoding encoding = Encoding.findEncoding(input.readVarint("encoding", 0, 127));
    boolean isSupported =
        switch (type) {
          case BOOLEAN, FIXED_LEN_BYTE_ARRAY -> encoding == Encoding.PLAIN;
          case BYTE_ARRAY -> encoding == Encoding.DELTA_LENGTH || encoding == Encoding.DICTIONARY;
          default -> encoding != Encoding.DELTA_LENGTH;
        };
    if (!isSupported) {
      throw new IllegalArgumentException(
          "encoding=%s does not apply to physical_type=%s".formatted(encoding, type));
    }
    int flags = input.readVarint("column_flags", 0, 3);
    int pageShift = input.readVarint("page_shift", 0, MAX_PAGE_SHIFT);
    int fixedLength =
        input.readVarint(
            "fixed_length",
            type == PhysicalType.FIXED_LEN_BYTE_ARRAY ? 1 : 0,
            ColumnValues.DECIMAL_BYTES);
    int multiplier = input.readVarint("multiplier", 1, Integer.MAX_VALUE);
    return new ColumnLayout(
        fieldId,
        type,
        encoding,
        (flags & 1) != 0,
        (flags & 2) != 0,
        pageShift,
        fixedLength,
        multiplier,
        input.readZigzag(),
        firstBlock + (encoding == Encoding.DICTIONARY ? 1 : 0));
  }
}
