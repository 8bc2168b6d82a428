package io.foldlake.format.parquet;

import static java.util.Objects.requireNonNull;

import io.foldlake.format.BytesColumn;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.parquet.ColumnChunk.PageStatistics;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes the Parquet metadata that follows the pages. The numeric field ids are those of
 * parquet.thrift.
 */
final class FooterWriter {
  private static final int UNCOMPRESSED = 0;
  private static final int ZSTD = 6;
  private static final byte[] NO_BOUND = {};

  private final FileOutput output;
  private final ThriftWriter thrift;
  private final List<ColumnChunk> chunks;
  private final List<Integer> keyIndexes;
  private final int rowCount;
  private final int[] offsetIndexOffsets;

  /** The schema elements of the groups that follow the chunks. */
  private final List<NestedColumnWriter.Element> nestedElements = new ArrayList<>();

  private final List<NestedColumnWriter.LeafChunk> nestedChunks = new ArrayList<>();
  private int nestedColumnCount;
  private int bloomOffset;
  private int bloomLength;
  private int firstColumnIndexBlock;

  FooterWriter(
      FileOutput output, List<ColumnChunk> chunks, List<Integer> keyIndexes, int rowCount) {
    this.output = output;
    this.thrift = output.thrift;
    this.chunks = chunks;
    this.keyIndexes = keyIndexes;
    this.rowCount = rowCount;
    offsetIndexOffsets = new int[chunks.size() + 1];
  }

  void writeBloomFilter(byte[] filter) {
    bloomOffset = output.getOffset();
    thrift.beginStruct(); // BloomFilterHeader
    thrift.writeInt32(1, filter.length);
    thrift.writeEmptyUnion(2, 1); // algorithm: BLOCK
    thrift.writeEmptyUnion(3, 1); // hash: XXHASH
    thrift.writeEmptyUnion(4, 1); // compression: UNCOMPRESSED
    thrift.endStruct();
    output.endBlock();
    for (int offset = 0; offset < filter.length; offset += BloomFilter.PART_BYTES) {
      output.bytes.writeBytes(filter, offset, Math.min(BloomFilter.PART_BYTES, filter.length));
      output.endBlock();
    }
    bloomLength = output.getOffset() - bloomOffset;
  }

  void writePageIndex() {
    firstColumnIndexBlock = output.getBlockCount();
    for (ColumnChunk chunk : chunks) {
      if (chunk.hasPageBounds()) {
        writeColumnIndex(chunk.pages());
      }
      output.endBlock();
    }
    offsetIndexOffsets[0] = output.getOffset();
    for (int index = 0; index < chunks.size(); index++) {
      writeOffsetIndex(chunks.get(index));
      offsetIndexOffsets[index + 1] = output.getOffset();
    }
  }

  private void writeColumnIndex(List<PageStatistics> pages) {
    thrift.beginStruct();
    thrift.beginList(1, ThriftWriter.TRUE, pages.size()); // null_pages
    pages.forEach(page -> thrift.writeBooleanElement(page.hasOnlyNulls()));
    thrift.beginList(2, ThriftWriter.BINARY, pages.size()); // min_values
    pages.forEach(
        page -> thrift.writeBinaryElement(page.bounds() == null ? NO_BOUND : page.bounds().min()));
    thrift.beginList(3, ThriftWriter.BINARY, pages.size()); // max_values
    pages.forEach(
        page -> thrift.writeBinaryElement(page.bounds() == null ? NO_BOUND : page.bounds().max()));
    thrift.writeInt32(4, 0); // boundary_order: UNORDERED
    thrift.beginList(5, ThriftWriter.INT64, pages.size()); // null_counts
    pages.forEach(page -> thrift.writeIntegerElement(page.nullCount()));
    thrift.endStruct();
  }

  private void writeOffsetIndex(ColumnChunk chunk) {
    thrift.beginStruct();
    thrift.beginList(1, ThriftWriter.STRUCT, chunk.pages().size());
    for (int page = 0; page < chunk.pages().size(); page++) {
      int block = chunk.layout().firstPageBlock() + page;
      thrift.beginStruct(); // PageLocation
      thrift.writeInt64(1, output.getBlockOffset(block));
      thrift.writeInt32(2, output.getBlockLength(block));
      thrift.writeInt64(3, (long) page << chunk.layout().pageShift());
      thrift.endStruct();
    }
    thrift.endStruct();
  }

  void writeNestedColumn(ColumnDefinition column, BytesColumn rows) {
    nestedColumnCount++;
    for (NestedColumnWriter.Element element :
        new NestedColumnWriter(output, column, rows).writeColumn()) {
      nestedElements.add(element);
      if (element.chunk() != null) {
        nestedChunks.add(element.chunk());
      }
    }
  }

  /** The group of a nested column has its name, so its encoded values get a reserved one. */
  private static String getStoredName(ColumnDefinition column) {
    return column.type().isNested() ? "_foldlake_encoded_" + column.fieldId() : column.name();
  }

  void writeFooter() {
    int start = output.getOffset();
    thrift.beginStruct(); // FileMetaData
    thrift.writeInt32(1, 2); // version
    writeSchema();
    thrift.writeInt64(3, rowCount);
    thrift.beginList(4, ThriftWriter.STRUCT, 1);
    writeRowGroup();
    thrift.beginList(5, ThriftWriter.STRUCT, 1);
    thrift.beginStruct(); // KeyValue
    thrift.writeString(1, "foldlake.format_version");
    thrift.writeString(2, Integer.toString(FileDirectory.VERSION));
    thrift.endStruct();
    thrift.writeString(6, "foldlake version " + FileDirectory.VERSION + " (build 0)"); // created_by
    thrift.beginList(7, ThriftWriter.STRUCT, chunks.size() + nestedChunks.size());
    for (int index = 0; index < chunks.size() + nestedChunks.size(); index++) {
      thrift.beginStruct(); // ColumnOrder
      thrift.beginStruct(1); // TypeDefinedOrder
      thrift.endStruct();
      thrift.endStruct();
    }
    thrift.endStruct();
    output.bytes.writeInt(output.getOffset() - start);
    output.bytes.writeInt(FileDirectory.PARQUET_MAGIC);
  }

  private void writeSchema() {
    thrift.beginList(2, ThriftWriter.STRUCT, chunks.size() + 1 + nestedElements.size());
    thrift.beginStruct(); // The root SchemaElement
    thrift.writeString(4, "table");
    thrift.writeInt32(5, chunks.size() + nestedColumnCount);
    thrift.endStruct();
    for (ColumnChunk chunk : chunks) {
      ColumnDefinition column = chunk.definition();
      writeLeafElement(
          getStoredName(column),
          chunk.layout().isOptional() ? 1 : 0,
          column.type(),
          chunk.layout());
    }
    for (NestedColumnWriter.Element element : nestedElements) {
      if (element.chunk() == null) {
        writeGroupElement(element);
      } else {
        writeLeafElement(
            element.name(),
            element.repetition(),
            requireNonNull(element.type()),
            element.chunk().layout());
      }
    }
  }

  private void writeLeafElement(String name, int repetition, ColumnType type, ColumnLayout layout) {
    thrift.beginStruct(); // SchemaElement
    thrift.writeInt32(1, layout.physicalType().parquetId);
    if (layout.fixedLength() > 0) {
      thrift.writeInt32(2, layout.fixedLength());
    }
    thrift.writeInt32(3, repetition);
    thrift.writeString(4, name);
    writeAnnotations(type, layout);
    thrift.endStruct();
  }

  private void writeGroupElement(NestedColumnWriter.Element group) {
    thrift.beginStruct(); // SchemaElement
    thrift.writeInt32(3, group.repetition());
    thrift.writeString(4, group.name());
    thrift.writeInt32(5, group.childCount());
    if (group.type() != null && group.type().kind() == ColumnType.Kind.STRUCT) {
      thrift.writeInt32(9, group.fieldId());
    } else if (group.type() != null) {
      boolean isMap = group.type().kind() == ColumnType.Kind.MAP;
      thrift.writeInt32(6, isMap ? 1 : 3); // converted_type: MAP or LIST
      thrift.writeInt32(9, group.fieldId());
      thrift.writeEmptyUnion(10, isMap ? 2 : 3);
    }
    thrift.endStruct();
  }

  /** Writes converted_type (6), scale (7), precision (8), field_id (9) and logicalType (10). */
  private void writeAnnotations(ColumnType type, ColumnLayout layout) {
    ColumnType.Kind kind = type.kind();
    int storedScale = layout.multiplier() > 1 ? 6 : type.scale();
    // Parquet cannot describe a timestamp in seconds, or a decimal whose scale is outside [0,
    // precision].
    boolean isTimestamp = kind == ColumnType.Kind.TIMESTAMP && storedScale > 0;
    boolean isDecimal =
        kind == ColumnType.Kind.DECIMAL && type.scale() >= 0 && type.scale() <= type.precision();
    int convertedType =
        switch (kind) {
          case STRING -> 0;
          case DECIMAL -> isDecimal ? 5 : -1;
          case DATE -> 6;
          case TIMESTAMP -> storedScale == 3 ? 9 : storedScale == 6 ? 10 : -1;
          case TIME -> 8;
          case INT8 -> 15;
          case INT16 -> 16;
          default -> -1;
        };
    if (convertedType >= 0) {
      thrift.writeInt32(6, convertedType);
    }
    if (isDecimal) {
      thrift.writeInt32(7, type.scale());
      thrift.writeInt32(8, type.precision());
    }
    thrift.writeInt32(
        9,
        type.isNested() ? ColumnType.computeNestedFieldId(layout.fieldId(), 0) : layout.fieldId());
    if (kind == ColumnType.Kind.STRING || kind == ColumnType.Kind.DATE) {
      thrift.writeEmptyUnion(10, kind == ColumnType.Kind.STRING ? 1 : 6);
    } else if (kind == ColumnType.Kind.UUID) {
      thrift.writeEmptyUnion(10, 14);
    } else if (isTimestamp || convertedType >= 0) {
      thrift.beginStruct(10);
      if (isDecimal) {
        thrift.beginStruct(5); // DecimalType
        thrift.writeInt32(1, type.scale());
        thrift.writeInt32(2, type.precision());
      } else if (isTimestamp) {
        thrift.beginStruct(8); // TimestampType
        thrift.writeBoolean(1, type.timeZone() != null);
        thrift.writeEmptyUnion(2, storedScale / 3); // MILLIS, MICROS or NANOS
      } else if (kind == ColumnType.Kind.TIME) {
        thrift.beginStruct(7); // TimeType
        thrift.writeBoolean(1, false);
        thrift.writeEmptyUnion(2, 2); // MICROS
      } else {
        thrift.beginStruct(10); // IntType
        thrift.writeInt8(1, kind == ColumnType.Kind.INT8 ? Byte.SIZE : Short.SIZE);
        thrift.writeBoolean(2, true);
      }
      thrift.endStruct();
      thrift.endStruct();
    }
  }

  private void writeRowGroup() {
    int firstOffset = output.getBlockOffset(1);
    long uncompressedBytes = (long) bloomOffset - firstOffset;
    thrift.beginStruct();
    thrift.beginList(1, ThriftWriter.STRUCT, chunks.size() + nestedChunks.size());
    for (int index = 0; index < chunks.size(); index++) {
      thrift.beginStruct(); // ColumnChunk
      thrift.writeInt64(2, 0); // file_offset, deprecated
      writeColumnMetaData(index);
      thrift.writeInt64(4, offsetIndexOffsets[index]);
      thrift.writeInt32(5, offsetIndexOffsets[index + 1] - offsetIndexOffsets[index]);
      if (chunks.get(index).hasPageBounds()) {
        thrift.writeInt64(6, output.getBlockOffset(firstColumnIndexBlock + index));
        thrift.writeInt32(7, output.getBlockLength(firstColumnIndexBlock + index));
      }
      thrift.endStruct();
      uncompressedBytes += chunks.get(index).compressionSavedBytes();
    }
    long compressedBytes = (long) bloomOffset - firstOffset;
    for (NestedColumnWriter.LeafChunk chunk : nestedChunks) {
      writeNestedChunk(chunk);
      compressedBytes += chunk.length();
      uncompressedBytes += chunk.length() + chunk.compressionSavedBytes();
    }
    thrift.writeInt64(2, uncompressedBytes);
    thrift.writeInt64(3, rowCount);
    thrift.writeInt64(5, firstOffset);
    thrift.writeInt64(6, compressedBytes);
    thrift.endStruct();
  }

  private void writeNestedChunk(NestedColumnWriter.LeafChunk chunk) {
    thrift.beginStruct(); // ColumnChunk
    thrift.writeInt64(2, 0); // file_offset, deprecated
    thrift.beginStruct(3);
    thrift.writeInt32(1, chunk.layout().physicalType().parquetId);
    thrift.beginList(2, ThriftWriter.INT32, 2);
    thrift.writeIntegerElement(Encoding.RLE_ID);
    thrift.writeIntegerElement(Encoding.PLAIN.parquetId);
    thrift.beginList(3, ThriftWriter.BINARY, chunk.path().size());
    chunk.path().forEach(name -> thrift.writeBinaryElement(name.getBytes(StandardCharsets.UTF_8)));
    thrift.writeInt32(4, ZSTD);
    thrift.writeInt64(5, chunk.levelCount());
    thrift.writeInt64(6, chunk.length() + chunk.compressionSavedBytes());
    thrift.writeInt64(7, chunk.length());
    thrift.writeInt64(9, chunk.offset());
    thrift.endStruct();
    thrift.endStruct();
  }

  private void writeColumnMetaData(int columnIndex) {
    ColumnChunk chunk = chunks.get(columnIndex);
    ColumnLayout layout = chunk.layout();
    boolean hasDictionary = layout.encoding() == Encoding.DICTIONARY;
    int start = output.getBlockOffset(layout.getFirstBlock());
    int length = output.getBlockOffset(layout.firstPageBlock() + chunk.pages().size()) - start;
    thrift.beginStruct(3);
    thrift.writeInt32(1, layout.physicalType().parquetId);
    thrift.beginList(2, ThriftWriter.INT32, hasDictionary ? 3 : 2);
    if (hasDictionary) {
      thrift.writeIntegerElement(Encoding.PLAIN.parquetId);
    }
    thrift.writeIntegerElement(Encoding.RLE_ID);
    thrift.writeIntegerElement(layout.encoding().parquetId);
    thrift.beginList(3, ThriftWriter.BINARY, 1); // path_in_schema
    thrift.writeBinaryElement(getStoredName(chunk.definition()).getBytes(StandardCharsets.UTF_8));
    thrift.writeInt32(4, layout.isCompressed() ? ZSTD : UNCOMPRESSED);
    thrift.writeInt64(5, rowCount);
    thrift.writeInt64(6, length + chunk.compressionSavedBytes());
    thrift.writeInt64(7, length);
    thrift.writeInt64(9, output.getBlockOffset(layout.firstPageBlock()));
    if (hasDictionary) {
      thrift.writeInt64(11, start);
    }
    thrift.beginStruct(12); // Statistics
    thrift.writeInt64(3, chunk.countNulls());
    Bounds bounds = chunk.computeBounds();
    if (bounds != null) {
      thrift.writeBinary(5, bounds.max());
      thrift.writeBinary(6, bounds.min());
      thrift.writeBoolean(7, bounds.isExact());
      thrift.writeBoolean(8, bounds.isExact());
    }
    thrift.endStruct();
    // The key hash is Parquet's hash of the plain value only for these keys.
    boolean isStandardHash =
        layout.physicalType() == PhysicalType.BYTE_ARRAY
            || (layout.physicalType() == PhysicalType.INT64 && layout.multiplier() == 1);
    if (isStandardHash && keyIndexes.size() == 1 && keyIndexes.getFirst() == columnIndex) {
      thrift.writeInt64(14, bloomOffset);
      thrift.writeInt32(15, bloomLength);
    }
    thrift.endStruct();
  }
}
