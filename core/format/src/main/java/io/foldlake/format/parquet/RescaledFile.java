package io.foldlake.format.parquet;

import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RangeReader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * A view of a data file for other Parquet readers, with its {@linkplain
 * DataFile#hasUnscaledTimestamps unscaled timestamps} in microseconds. A value that overflows is 0.
 * New column chunks, which are encoded for each read, precede the stored bytes, and a new footer
 * follows them. Thread-safe.
 */
public final class RescaledFile implements RangeReader {
  private static final int PAGE_ROW_COUNT = 8192;
  private static final int MAGIC_BYTES = 4;
  private static final int PART_OVERHEAD_BYTES = 128;
  private static final int PLAIN = 0;
  private static final int RLE = 3;

  /** data_page_offset, dictionary_page_offset and bloom_filter_offset of ColumnMetaData. */
  private static final List<Integer> OFFSET_FIELD_IDS = List.of(9, 11, 14);

  private record Part(long sizeBytes, RangeReader content) {}

  private final NavigableMap<Long, Part> partsByOffset = new TreeMap<>();
  private final Supplier<DataFile> file;
  private final int footerBytes;
  private long sizeBytes;

  /** {@code stored} reads the {@code storedBytes} bytes of {@code file}. */
  public RescaledFile(
      Supplier<DataFile> file,
      List<ColumnDefinition> unscaledColumns,
      RangeReader stored,
      long storedBytes) {
    this.file = file;
    long footerEnd = storedBytes - MAGIC_BYTES - Integer.BYTES;
    footerBytes =
        stored.readRange(footerEnd, Integer.BYTES).slice().order(ByteOrder.LITTLE_ENDIAN).getInt();
    byte[] footerContent = new byte[footerBytes];
    stored.readRange(footerEnd - footerBytes, footerBytes).slice().get(footerContent);
    ThriftStruct footer = ThriftStruct.readStruct(new ByteReader(footerContent, 0, footerBytes));
    List<ThriftStruct> elements = footer.getStructs(2);
    ThriftStruct rowGroup = footer.getStructs(4).getFirst();
    List<ThriftStruct> chunks = rowGroup.getStructs(1);

    addPart(MAGIC_BYTES, stored);
    boolean[] isReplaced = new boolean[chunks.size()];
    for (ColumnDefinition column : unscaledColumns) {
      // After the root, the schema has the columns without groups, in the order of their chunks.
      int index = 0;
      while (elements.get(index + 1).getInteger(9) != column.fieldId()) {
        index++;
      }
      replaceChunk(column, elements.get(index + 1), chunks.get(index));
      isReplaced[index] = true;
    }
    for (int index = 0; index < chunks.size(); index++) {
      // The page index has offsets into the stored file.
      chunks.get(index).removeFieldsFrom(4);
      if (!isReplaced[index]) {
        shiftOffsets(chunks.get(index), sizeBytes - MAGIC_BYTES);
      }
    }
    addPart(
        footerEnd - footerBytes - MAGIC_BYTES,
        (offset, length) -> stored.readRange(MAGIC_BYTES + offset, length));

    rowGroup.setStructs(1, chunks);
    footer.setStructs(2, elements);
    footer.setStructs(4, List.of(rowGroup));
    ByteWriter tail = new ByteWriter(footerBytes);
    footer.writeStruct(tail);
    tail.writeInt(tail.getLength());
    tail.writeInt(FileDirectory.PARQUET_MAGIC);
    addPart(
        tail.getLength(),
        (offset, length) -> ByteBuffer.wrap(tail.getData(), (int) offset, length));
  }

  /** Returns whether a row that {@code isLive} has a value that overflows microseconds. */
  public static boolean hasOverflow(DataFile file, ColumnDefinition column, IntPredicate isLive) {
    for (int firstRow = 0; firstRow < file.getRowCount(); firstRow += PAGE_ROW_COUNT) {
      LongColumn page = readPage(file, column, firstRow);
      for (int row = 0; row < page.rowCount(); row++) {
        if (overflowsMicroseconds(column, page.values()[row]) && isLive.test(firstRow + row)) {
          return true;
        }
      }
    }
    return false;
  }

  private static long getMultiplier(ColumnDefinition column) {
    return column.type().scale() == 0 ? 1_000_000 : 1_000;
  }

  private static boolean overflowsMicroseconds(ColumnDefinition column, long value) {
    long limit = Long.MAX_VALUE / getMultiplier(column);
    return value > limit || value < -limit;
  }

  private static LongColumn readPage(DataFile file, ColumnDefinition column, int firstRow) {
    int endRow = Math.min(file.getRowCount(), firstRow + PAGE_ROW_COUNT);
    return (LongColumn)
        file.createReader(List.of(column), endRow, false)
            .readRows(firstRow, endRow)
            .columns()
            .getFirst();
  }

  private void addPart(long partBytes, RangeReader content) {
    partsByOffset.put(sizeBytes, new Part(partBytes, content));
    sizeBytes += partBytes;
  }

  private void replaceChunk(ColumnDefinition column, ThriftStruct element, ThriftStruct chunk) {
    boolean isOptional = element.getInteger(3) == 1;
    long start = sizeBytes;
    int rowCount = file.get().getRowCount();
    for (int row = 0; row < rowCount; row += PAGE_ROW_COUNT) {
      int firstRow = row;
      Supplier<ByteWriter> page = () -> encodePage(column, isOptional, firstRow);
      addPart(
          page.get().getLength(),
          (offset, length) -> ByteBuffer.wrap(page.get().getData(), (int) offset, length));
    }
    element.setFields(thrift -> {
      thrift.writeInt32(6, 10); // converted_type: TIMESTAMP_MICROS
      thrift.beginStruct(10); // LogicalType
      thrift.beginStruct(8); // TimestampType
      thrift.writeBoolean(1, column.type().timeZone() != null);
      thrift.writeEmptyUnion(2, 2); // MICROS
      thrift.endStruct();
      thrift.endStruct();
    });
    ThriftStruct metadata = chunk.getStruct(3);
    metadata.removeFieldsFrom(6);
    metadata.setFields(thrift -> {
      thrift.beginList(2, ThriftWriter.INT32, 2); // encodings
      thrift.writeIntegerElement(PLAIN);
      thrift.writeIntegerElement(RLE);
      thrift.writeInt32(4, 0); // codec: UNCOMPRESSED
      thrift.writeInt64(6, sizeBytes - start); // total_uncompressed_size
      thrift.writeInt64(7, sizeBytes - start); // total_compressed_size
      thrift.writeInt64(9, start); // data_page_offset
    });
    chunk.setStruct(3, metadata);
  }

  private static void shiftOffsets(ThriftStruct chunk, long distance) {
    ThriftStruct metadata = chunk.getStruct(3);
    for (int fieldId : OFFSET_FIELD_IDS) {
      if (metadata.hasField(fieldId)) {
        metadata.setFields(
            thrift -> thrift.writeInt64(fieldId, metadata.getInteger(fieldId) + distance));
      }
    }
    chunk.setStruct(3, metadata);
  }

  private ByteWriter encodePage(ColumnDefinition column, boolean isOptional, int firstRow) {
    LongColumn rows = readPage(file.get(), column, firstRow);
    ByteWriter body = new ByteWriter((Long.BYTES + 1) * rows.rowCount());
    if (isOptional) {
      byte[] bits = new byte[Math.ceilDiv(rows.rowCount(), Byte.SIZE)];
      for (int row = 0; row < rows.rowCount(); row++) {
        bits[row >>> 3] |= (byte) (rows.isNull(row) ? 0 : 1 << (row & 7));
      }
      ByteWriter runHeader = new ByteWriter(16);
      runHeader.writeVarint(2L * bits.length + 1); // One bit-packed run of definition levels
      body.writeInt(runHeader.getLength() + bits.length);
      body.writeBytes(runHeader.getData(), 0, runHeader.getLength());
      body.writeBytes(bits);
    }
    for (int row = 0; row < rows.rowCount(); row++) {
      long value = rows.values()[row];
      if (!rows.isNull(row)) {
        body.writeFixed(
            overflowsMicroseconds(column, value) ? 0 : value * getMultiplier(column), Long.BYTES);
      }
    }
    ByteWriter page = new ByteWriter(body.getLength() + 64);
    ThriftWriter thrift = new ThriftWriter(page);
    thrift.beginStruct(); // PageHeader
    thrift.writeInt32(1, 0); // type: DATA_PAGE
    thrift.writeInt32(2, body.getLength());
    thrift.writeInt32(3, body.getLength());
    thrift.beginStruct(5); // DataPageHeader
    thrift.writeInt32(1, rows.rowCount());
    thrift.writeInt32(2, PLAIN);
    thrift.writeInt32(3, RLE);
    thrift.writeInt32(4, RLE);
    thrift.endStruct();
    thrift.endStruct();
    page.writeBytes(body.getData(), 0, body.getLength());
    return page;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  public long getResidentSizeBytes() {
    return 2L * footerBytes + (long) PART_OVERHEAD_BYTES * partsByOffset.size();
  }

  @Override
  public ByteBuffer readRange(long offset, int length) {
    Objects.checkFromIndexSize(offset, length, sizeBytes);
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      var entry = partsByOffset.floorEntry(offset + bytes.position());
      long partOffset = offset + bytes.position() - entry.getKey();
      int count = (int) Math.min(bytes.remaining(), entry.getValue().sizeBytes() - partOffset);
      bytes.put(entry.getValue().content().readRange(partOffset, count).slice());
    }
    return bytes.flip();
  }
}
