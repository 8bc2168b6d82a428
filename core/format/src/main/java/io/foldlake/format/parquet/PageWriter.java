package io.foldlake.format.parquet;

import com.github.luben.zstd.Zstd;
import io.foldlake.format.Bitmaps;
import io.foldlake.format.Bytes;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.parquet.ColumnChunk.PageStatistics;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes pages: their headers, definition levels and compression, and the value encodings that
 * several types share.
 */
final class PageWriter {
  static final int MINIBLOCK_COUNT = 4;
  static final int MINIBLOCK_MULTIPLE = 32;
  private static final int DATA_PAGE = 0;
  private static final int DICTIONARY_PAGE = 2;
  private static final int ZSTD_LEVEL = 1;

  /**
   * Appends the non-empty values {@code [from, to)} of a column to {@link #body} and returns their
   * bounds.
   */
  interface ValueEncoder {
    @Nullable Bounds encodeValues(int from, int to);
  }

  /** The content of the page being written. */
  final ByteWriter body;

  private final FileOutput output;
  private final int rowCount;
  private final long[] deltas;
  private byte[] compressed = new byte[0];

  PageWriter(FileOutput output, int rowCount) {
    this.output = output;
    this.rowCount = rowCount;
    body = new ByteWriter((int) Math.min(256 + 32L * rowCount, 32 << 10));
    deltas = new long[Math.min(rowCount, 1 << ColumnLayout.MAX_PAGE_SHIFT)];
  }

  /** Returns the index of the next block of the file. */
  int getNextBlock() {
    return output.getBlockCount();
  }

  /** Writes {@link #body} as a dictionary page. */
  void writeDictionaryPage(int entryCount) {
    writePage(DICTIONARY_PAGE, entryCount, Encoding.PLAIN, false);
  }

  /**
   * Writes the data pages of a column; {@code encoder} indexes the values of the rows that are not
   * null.
   */
  ColumnChunk writeDataPages(
      ColumnDefinition definition,
      ColumnLayout layout,
      long @Nullable [] validity,
      ValueEncoder encoder) {
    List<PageStatistics> pages = new ArrayList<>();
    long savedBytes = 0;
    int firstValue = 0;
    for (int firstRow = 0; firstRow < rowCount; firstRow += 1 << layout.pageShift()) {
      int pageRowCount = Math.min(1 << layout.pageShift(), rowCount - firstRow);
      int valueCount =
          layout.isOptional() ? writeLevels(validity, firstRow, pageRowCount) : pageRowCount;
      Bounds bounds = null;
      if (valueCount > 0) {
        bounds = encoder.encodeValues(firstValue, firstValue + valueCount);
      } else if (layout.encoding() == Encoding.DICTIONARY) {
        body.writeByte(1);
      } else if (layout.encoding() != Encoding.PLAIN) {
        writeDeltaHeader(0, 0);
      }
      firstValue += valueCount;
      pages.add(new PageStatistics(pageRowCount, pageRowCount - valueCount, bounds));
      savedBytes += writePage(DATA_PAGE, pageRowCount, layout.encoding(), layout.isCompressed());
    }
    return new ColumnChunk(definition, layout, pages, savedBytes);
  }

  /** Writes the definition levels as one run, and returns the number of values. */
  private int writeLevels(long @Nullable [] validity, int firstRow, int pageRowCount) {
    int start = body.reserveBytes(Integer.BYTES);
    int valueCount = pageRowCount;
    long[] bits = null;
    if (validity != null) {
      bits = Bitmaps.allocateBits(pageRowCount);
      Bitmaps.copyBits(validity, firstRow, bits, 0, pageRowCount);
      valueCount = Bitmaps.countBits(bits, pageRowCount);
    }
    if (bits == null || valueCount == 0 || valueCount == pageRowCount) {
      body.writeVarint(2L * pageRowCount);
      body.writeByte(valueCount == 0 ? 0 : 1);
    } else {
      int byteCount = BitPacking.getSizeBytes(pageRowCount, 1);
      body.writeVarint(2L * byteCount + 1);
      for (int word = 0; word < bits.length; word++) {
        body.writeFixed(bits[word], Math.min(Long.BYTES, byteCount - word * Long.BYTES));
      }
    }
    Bytes.putInt(body.getData(), start, body.getLength() - start - Integer.BYTES);
    return valueCount;
  }

  /**
   * Writes {@code values[from, to)} minus {@code base}, which are at most {@code maxCode}, as one
   * run of dictionary codes.
   */
  void writeCodes(long[] values, int from, int to, long base, long maxCode, boolean isConstant) {
    int bitWidth = BitPacking.getBitWidth(maxCode | 1);
    body.writeByte(bitWidth);
    if (isConstant) {
      body.writeVarint(2L * (to - from));
      body.writeFixed(values[from] - base, BitPacking.getSizeBytes(1, bitWidth));
    } else {
      int groupCount = Math.ceilDiv(to - from, 8);
      body.writeVarint(2L * groupCount + 1);
      BitPacking.packValues(values, from, to, base, bitWidth, 8 * groupCount, body);
    }
  }

  /**
   * Writes the non-empty {@code values[from, to)} as one DELTA_BINARY_PACKED block with one bit
   * width.
   */
  void writeDeltas(long[] values, int from, int to) {
    int miniblockSize = writeDeltaHeader(to - from, values[from]);
    int deltaCount = to - from - 1;
    if (deltaCount == 0) {
      return;
    }
    long[] deltas = this.deltas;
    for (int index = 0; index < deltaCount; index++) {
      deltas[index] = values[from + index + 1] - values[from + index];
    }
    ValueRange range = ValueRange.computeRange(deltas, 0, deltaCount);
    int bitWidth = BitPacking.getBitWidth(range.max() - range.min());
    int usedMiniblockCount = Math.ceilDiv(deltaCount, miniblockSize);
    body.writeZigzag(range.min());
    for (int miniblock = 0; miniblock < MINIBLOCK_COUNT; miniblock++) {
      body.writeByte(miniblock < usedMiniblockCount ? bitWidth : 0);
    }
    BitPacking.packValues(
        deltas, 0, deltaCount, range.min(), bitWidth, usedMiniblockCount * miniblockSize, body);
  }

  /** Returns the number of deltas in a miniblock of a page of {@code valueCount} values. */
  static int getMiniblockSize(int valueCount) {
    return Math.ceilDiv(Math.max(1, valueCount - 1), MINIBLOCK_COUNT * MINIBLOCK_MULTIPLE)
        * MINIBLOCK_MULTIPLE;
  }

  private int writeDeltaHeader(int valueCount, long firstValue) {
    int miniblockSize = getMiniblockSize(valueCount);
    body.writeVarint((long) miniblockSize * MINIBLOCK_COUNT);
    body.writeVarint(MINIBLOCK_COUNT);
    body.writeVarint(valueCount);
    body.writeZigzag(firstValue);
    return miniblockSize;
  }

  /** Compresses {@code data[offset, offset + length)} and returns the compressed length. */
  int compressBytes(byte[] data, int offset, int length) {
    int maxLength = Math.toIntExact(Zstd.compressBound(length));
    if (compressed.length < maxLength) {
      compressed = new byte[maxLength];
    }
    long result =
        Zstd.compressByteArray(compressed, 0, compressed.length, data, offset, length, ZSTD_LEVEL);
    if (Zstd.isError(result)) {
      throw new IllegalStateException(
          "zstd failed on length=%d: %s".formatted(length, Zstd.getErrorName(result)));
    }
    return (int) result;
  }

  /** Writes {@link #body} as a block, and returns the bytes that compression saved. */
  private int writePage(int pageType, int valueCount, Encoding encoding, boolean isCompressed) {
    int length = body.getLength();
    int storedLength = isCompressed ? compressBytes(body.getData(), 0, length) : length;
    ThriftWriter thrift = output.thrift;
    thrift.beginStruct(); // PageHeader
    thrift.writeInt32(1, pageType);
    thrift.writeInt32(2, length);
    thrift.writeInt32(3, storedLength);
    thrift.beginStruct(pageType == DATA_PAGE ? 5 : 7); // DataPageHeader or DictionaryPageHeader
    thrift.writeInt32(1, valueCount);
    thrift.writeInt32(2, encoding.parquetId);
    if (pageType == DATA_PAGE) {
      thrift.writeInt32(3, Encoding.RLE_ID);
      thrift.writeInt32(4, Encoding.RLE_ID);
    }
    thrift.endStruct();
    thrift.endStruct();
    output.bytes.writeBytes(isCompressed ? compressed : body.getData(), 0, storedLength);
    output.endBlock();
    body.clearContent();
    return length - storedLength;
  }

  /** Writes the body as a compressed page, and returns the bytes that compression saved. */
  int writePlainPage(int levelCount) {
    return writePage(DATA_PAGE, levelCount, Encoding.PLAIN, true);
  }
}
