package io.foldlake.format.parquet;

import com.github.luben.zstd.Zstd;
import io.foldlake.format.Bytes;
import io.foldlake.runtime.HeapGuard;
import java.util.List;

/**
 * Parses and validates blocks, so that decoding stays within their bytes. Malformed input throws a
 * RuntimeException.
 */
final class BlockParser {
  private static final int MAX_CODE_BIT_WIDTH = 16;

  /** More than the levels and lengths of a page need. */
  private static final int MAX_PAGE_OVERHEAD_BYTES = 64 << 10;

  private BlockParser() {}

  /** Parses {@code data[start, end)}, which padding follows. */
  static Block parseBlock(FileDirectory directory, int block, byte[] data, int start, int end) {
    ByteReader input = new ByteReader(data, start, end);
    if (block == directory.getFenceBlock()) {
      return new Block.Fences(
          ByteArrays.readValues(input, Math.ceilDiv(directory.rowCount(), KeyGroup.ROW_COUNT)));
    }
    int firstBloomBlock = directory.getFirstBloomBlock();
    if (block >= firstBloomBlock && block < directory.getFenceBlock()) {
      input.skipBytes(Math.min(directory.bloomSizeBytes(), BloomFilter.PART_BYTES));
    }
    if (block == 0 || block >= firstBloomBlock - 1) {
      return new Block.Raw(data, start, end);
    }
    ColumnLayout layout = findColumn(directory.columns(), block);
    boolean isDataPage = block >= layout.firstPageBlock();
    if (!isDataPage && !layout.needsDictionary()) {
      return new Block.Raw(data, start, end);
    }

    // The writer emits exactly these fields of PageHeader, in this order.
    input.readIntegerField();
    long uncompressedLength = input.readIntegerField();
    long storedLength = input.readIntegerField();
    input.skipBytes(1);
    long count = input.readIntegerField();
    input.skipBytes(isDataPage ? 8 : 4);
    ByteReader.checkRange(
        "page_length", storedLength, input.getRemainingBytes(), input.getRemainingBytes());
    if (!isDataPage) {
      return new Dictionary(
          ByteArrays.readValues(
              input,
              ByteReader.checkRange("entry_count", count, 1, DictionaryBuilder.MAX_ENTRY_COUNT)));
    }
    int rowCount =
        Math.min(
            1 << layout.pageShift(),
            directory.rowCount() - ((block - layout.firstPageBlock()) << layout.pageShift()));
    ByteReader.checkRange("page_row_count", count, rowCount, rowCount);
    if (layout.isCompressed()) {
      long maxLength =
          Math.min(
              Integer.MAX_VALUE / 2,
              directory.decodedSizeBytes()
                  + MAX_PAGE_OVERHEAD_BYTES
                  + (long) rowCount * BytesChunkWriter.MAX_TOMBSTONE_VALUE_BYTES);
      input =
          decompressPage(
              input,
              ByteReader.checkRange("uncompressed_length", uncompressedLength, 0, maxLength));
    }
    return parseDataPage(layout, rowCount, input);
  }

  private static ColumnLayout findColumn(List<ColumnLayout> columns, int block) {
    int low = 0;
    for (int high = columns.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (columns.get(middle).getFirstBlock() <= block) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return columns.get(low);
  }

  private static ByteReader decompressPage(ByteReader input, int length) {
    ByteReader.checkRange(
        "frame_content_size",
        Zstd.getFrameContentSize(input.getData(), input.getPosition(), input.getRemainingBytes()),
        length,
        length);
    HeapGuard.awaitMemory(length);
    byte[] data = Bytes.allocatePadded(length);
    long result =
        Zstd.decompressByteArray(
            data, 0, length, input.getData(), input.getPosition(), input.getRemainingBytes());
    ByteReader.checkRange("decompressed_length", result, length, length);
    return new ByteReader(data, 0, length);
  }

  private static DataPage parseDataPage(ColumnLayout layout, int rowCount, ByteReader input) {
    byte[] data = input.getData();
    int validityStart = DataPage.ALL_VALID;
    int valueCount = rowCount;
    if (layout.isOptional()) {
      input.skipBytes(Integer.BYTES);
      if ((input.readVarint() & 1) == 1) {
        validityStart = input.skipBytes(BitPacking.getSizeBytes(rowCount, 1));
        valueCount = DataPage.countBits(data, validityStart, rowCount);
      } else if (input.readByte() == 0) {
        valueCount = 0;
      }
    }
    if (valueCount == 0) {
      return new DataPage(data, DataPage.ALL_NULL, 0, 0, 0, 0, 0, null, layout);
    }
    int bitWidth;
    long base = 0;
    switch (layout.encoding()) {
      case PLAIN -> {
        PhysicalType type = layout.physicalType();
        bitWidth =
            type == PhysicalType.BOOLEAN
                ? 1
                : Byte.SIZE * (type.isStoredAsLong() ? type.sizeBytes : layout.fixedLength());
        base = type.isStoredAsLong() ? 0 : layout.fixedLength();
      }
      case DICTIONARY -> {
        bitWidth = ByteReader.checkRange("bit_width", input.readByte(), 1, MAX_CODE_BIT_WIDTH);
        base = layout.needsDictionary() ? 0 : layout.base();
        if ((input.readVarint() & 1) == 0) {
          base += input.readFixed(BitPacking.getSizeBytes(1, bitWidth));
          bitWidth = 0;
        }
      }
      default -> {
        DataPage deltas = parseDeltas(layout, validityStart, valueCount, input);
        return layout.encoding() == Encoding.DELTA
            ? deltas
            : parseByteArrays(layout, deltas, input);
      }
    }
    int valuesStart = input.skipBytes(BitPacking.getSizeBytes(valueCount, bitWidth));
    return new DataPage(
        data, validityStart, valuesStart, valueCount, bitWidth, base, 0, null, layout);
  }

  private static DataPage parseDeltas(
      ColumnLayout layout, int validityStart, int valueCount, ByteReader input) {
    int miniblockSize = PageWriter.getMiniblockSize(valueCount);
    int blockSize = miniblockSize * PageWriter.MINIBLOCK_COUNT;
    input.readVarint("delta_block_size", blockSize, blockSize);
    input.readVarint("miniblock_count", PageWriter.MINIBLOCK_COUNT, PageWriter.MINIBLOCK_COUNT);
    input.readVarint("delta_value_count", valueCount, valueCount);
    long firstValue = input.readZigzag();
    long minDelta = 0;
    int bitWidth = 0;
    if (valueCount > 1) {
      minDelta = input.readZigzag();
      bitWidth = ByteReader.checkRange("bit_width", input.readByte(), 0, BitPacking.MAX_BIT_WIDTH);
      input.skipBytes(PageWriter.MINIBLOCK_COUNT - 1);
    }
    int start =
        input.skipBytes(
            BitPacking.getSizeBytes(
                Math.ceilDiv(valueCount - 1, miniblockSize) * miniblockSize, bitWidth));
    return new DataPage(
        input.getData(),
        validityStart,
        start,
        valueCount,
        bitWidth,
        minDelta,
        firstValue,
        null,
        layout);
  }

  private static DataPage parseByteArrays(
      ColumnLayout layout, DataPage lengthPage, ByteReader input) {
    int valueCount = lengthPage.valueCount;
    int start = input.getPosition();
    int[] offsets = null;
    if (lengthPage.bitWidth == 0 && lengthPage.base == 0) {
      input.skipBytes(
          (long) valueCount
              * ByteReader.checkRange(
                  "value_length", lengthPage.firstValue, 0, input.getRemainingBytes()));
    } else {
      long[] lengths = new long[valueCount];
      lengthPage.readDeltaValues(0, lengths, 0, valueCount);
      offsets = new int[valueCount + 1];
      for (int index = 0; index < valueCount; index++) {
        offsets[index] = input.skipBytes(lengths[index]);
      }
      offsets[valueCount] = input.getPosition();
    }
    return new DataPage(
        input.getData(),
        lengthPage.validityStart,
        start,
        valueCount,
        0,
        lengthPage.firstValue,
        0,
        offsets,
        layout);
  }
}
