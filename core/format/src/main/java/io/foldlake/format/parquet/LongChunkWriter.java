package io.foldlake.format.parquet;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.Bitmaps;
import io.foldlake.format.Bytes;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.Columns;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Chooses the encoding of {@link LongColumn}s and writes them. */
final class LongChunkWriter {
  private static final int MAX_INT32_DECIMAL_PRECISION = 9;
  private static final int WIDE_PAGE_SHIFT = 11;
  private static final int MAX_DICTIONARY_ENTRIES = 1 << 16;

  private final PageWriter pages;
  private final long[] values;

  /** {@code values} is scratch space with an element for each row. */
  LongChunkWriter(PageWriter pages, long[] values) {
    this.pages = pages;
    this.values = values;
  }

  ColumnChunk writeChunk(ColumnInput input) {
    Columns.concatenateValues(input.sources(), values);
    return writeValues(input, replaceValues(input));
  }

  ColumnChunk writeTombstones(ColumnDefinition definition, BitSet tombstones) {
    Arrays.fill(values, 0);
    for (int row = tombstones.nextSetBit(0); row >= 0; row = tombstones.nextSetBit(row + 1)) {
      values[row] = 1;
    }
    return writeValues(
        new ColumnInput(definition, new Column[0], values.length, null, new BitSet()),
        values.length);
  }

  /** Drops nulls or fills in tombstones, and returns the number of stored values. */
  private int replaceValues(ColumnInput input) {
    int rowCount = input.rowCount();
    long[] validity = input.validity();
    if (validity != null) {
      int valueCount = 0;
      for (int row = 0; row < rowCount; row++) {
        values[valueCount] = values[row];
        valueCount += (int) Bitmaps.getBit(validity, row);
      }
      return valueCount;
    }
    int firstLiveRow = input.replacedRows().nextClearBit(0);
    long firstValue = firstLiveRow < rowCount ? values[firstLiveRow] : 0;
    for (int row = input.findReplacedRow(0); row < rowCount; row = input.findReplacedRow(row + 1)) {
      values[row] = row == 0 ? firstValue : values[row - 1];
    }
    return rowCount;
  }

  private ColumnChunk writeValues(ColumnInput input, int valueCount) {
    ColumnDefinition definition = input.definition();
    ValueRange range = ValueRange.computeRange(values, 0, valueCount);
    int multiplier = chooseMultiplier(definition.type(), range);
    if (multiplier != 1) {
      for (int index = 0; index < valueCount; index++) {
        values[index] *= multiplier;
      }
      range = new ValueRange(range.min() * multiplier, range.max() * multiplier);
    }
    PhysicalType type = choosePhysicalType(definition, range);
    long span = range.max() - range.min();
    Encoding encoding = chooseEncoding(type, span, valueCount);
    long base = encoding == Encoding.DICTIONARY ? range.min() : 0;
    if (encoding == Encoding.DICTIONARY) {
      for (int code = 0; code <= span; code++) {
        pages.body.writeFixed(base + code, type.sizeBytes);
      }
      pages.writeDictionaryPage((int) span + 1);
    }
    boolean isNarrow = encoding == Encoding.DICTIONARY || type == PhysicalType.BOOLEAN;
    int pageShift = input.limitPageShift(isNarrow ? ColumnLayout.MAX_PAGE_SHIFT : WIDE_PAGE_SHIFT);
    ColumnLayout layout =
        new ColumnLayout(
            definition.fieldId(),
            type,
            encoding,
            input.isOptional(),
            false,
            pageShift,
            0,
            multiplier,
            base,
            pages.getNextBlock());
    return pages.writeDataPages(
        definition, layout, input.validity(), (from, to) -> encodeValues(layout, span, from, to));
  }

  /**
   * Iceberg has no timestamps coarser than microseconds, so those are scaled unless one would
   * overflow.
   */
  static int chooseMultiplier(ColumnType type, ValueRange range) {
    if (type.kind() != ColumnType.Kind.TIMESTAMP || type.scale() >= 6) {
      return 1;
    }
    int multiplier = type.scale() == 0 ? 1_000_000 : 1_000;
    return range.isWithin(Long.MIN_VALUE / multiplier, Long.MAX_VALUE / multiplier)
        ? multiplier
        : 1;
  }

  static PhysicalType choosePhysicalType(ColumnDefinition definition, ValueRange range) {
    boolean fitsInt32 = range.isWithin(Integer.MIN_VALUE, Integer.MAX_VALUE);
    PhysicalType type =
        switch (definition.type().kind()) {
          case BOOLEAN -> PhysicalType.BOOLEAN;
          case INT8, INT16, INT32, DATE -> PhysicalType.INT32;
          case FLOAT -> PhysicalType.FLOAT;
          case DOUBLE -> PhysicalType.DOUBLE;
          case DECIMAL ->
              definition.type().precision() <= MAX_INT32_DECIMAL_PRECISION && fitsInt32
                  ? PhysicalType.INT32
                  : PhysicalType.INT64;
          default -> PhysicalType.INT64;
        };
    if (type == PhysicalType.BOOLEAN
        ? !range.isWithin(0, 1)
        : type.sizeBytes == Integer.BYTES && !fitsInt32) {
      throw new FoldlakeException(
          ErrorCode.INVALID_ARGUMENT,
          "column=%s has values from min=%d to max=%d, outside type=%s"
              .formatted(definition.name(), range.min(), range.max(), definition.type().kind()));
    }
    return type;
  }

  /** {@code span} is the unsigned difference between the greatest and least value. */
  private static Encoding chooseEncoding(PhysicalType type, long span, int valueCount) {
    if (type == PhysicalType.BOOLEAN || valueCount < PageWriter.MINIBLOCK_MULTIPLE) {
      return Encoding.PLAIN;
    }
    // A dictionary of the whole range is frame-of-reference coding; it may cost 2 bits a value.
    if (span >= 0 && span < MAX_DICTIONARY_ENTRIES && span * type.sizeBytes <= valueCount / 4) {
      return Encoding.DICTIONARY;
    }
    // A delta needs one more bit than the span, and must be narrower than a plain value.
    boolean isNarrow =
        BitPacking.getBitWidth(span)
            < Math.min(BitPacking.MAX_BIT_WIDTH, type.sizeBytes * Byte.SIZE - 1);
    return isNarrow && !type.isFloatingPoint() ? Encoding.DELTA : Encoding.PLAIN;
  }

  private @Nullable Bounds encodeValues(ColumnLayout layout, long span, int from, int to) {
    PhysicalType type = layout.physicalType();
    ValueRange range = type.isFloatingPoint() ? null : ValueRange.computeRange(values, from, to);
    switch (layout.encoding()) {
      case DICTIONARY ->
          pages.writeCodes(
              values,
              from,
              to,
              layout.base(),
              span,
              span == 0 || (range != null && range.min() == range.max()));
      case DELTA -> pages.writeDeltas(values, from, to);
      default -> writePlain(type, from, to);
    }
    return range == null
        ? Bounds.computeFloatBounds(type, values, from, to)
        : Bounds.encodeNumbers(type, range.min(), range.max());
  }

  private void writePlain(PhysicalType type, int from, int to) {
    if (type == PhysicalType.BOOLEAN) {
      BitPacking.packValues(values, from, to, 0, 1, to - from, pages.body);
      return;
    }
    int offset = pages.body.reserveBytes((to - from) * type.sizeBytes);
    byte[] data = pages.body.getData();
    if (type.sizeBytes == Long.BYTES) {
      MemorySegment.copy(
          values, from, MemorySegment.ofArray(data), DataPage.PLAIN_LONG, offset, to - from);
    } else {
      for (int index = 0; index < to - from; index++) {
        Bytes.putInt(data, offset + index * Integer.BYTES, (int) values[from + index]);
      }
    }
  }
}
