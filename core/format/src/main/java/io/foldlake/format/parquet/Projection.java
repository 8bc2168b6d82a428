package io.foldlake.format.parquet;

import io.foldlake.format.Bitmaps;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.Columns;
import io.foldlake.format.DictionaryCodes;
import io.foldlake.format.DictionaryEncoder;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.RowEncoder;
import io.foldlake.format.SchemaConversion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Requested columns, matched by field id with the columns of a file. */
final class Projection {
  /** Decodes the stored form of one column. */
  interface ColumnDecoder {
    Column decodeColumn(ColumnLayout layout);
  }

  private final String fileName;
  private final List<ColumnDefinition> columns;
  private final @Nullable ColumnLayout[] layouts;

  private final RowEncoder rowEncoder;

  /** That of the column being decoded. */
  private @Nullable DictionaryEncoder currentEncoder;

  Projection(BlockStore store, List<ColumnDefinition> columns) {
    this(store, columns, RowEncoder.NONE);
  }

  /** Decoded rows get the codes of {@code rowEncoder}, whose schema has {@code columns}. */
  Projection(BlockStore store, List<ColumnDefinition> columns, RowEncoder rowEncoder) {
    this.rowEncoder = rowEncoder;
    this.fileName = store.fileName;
    this.columns = columns;
    List<ColumnLayout> storedColumns = store.directory.columns();
    layouts = new ColumnLayout[columns.size()];
    for (int index = 0, storedIndex = -1; index < layouts.length; index++) {
      storedIndex = findColumn(storedColumns, columns.get(index).fieldId(), storedIndex + 1);
      layouts[index] = storedIndex < 0 ? null : storedColumns.get(storedIndex);
    }
  }

  private Projection(String fileName, List<ColumnDefinition> columns, ColumnLayout[] layouts) {
    this.fileName = fileName;
    this.columns = columns;
    this.layouts = layouts;
    rowEncoder = RowEncoder.NONE;
  }

  /**
   * Selects every column as it is stored: numbers with their multiplier, and codes instead of
   * dictionary entries. Wide decimals have 16 bytes.
   */
  static Projection selectStoredValues(BlockStore store) {
    List<ColumnDefinition> columns = new ArrayList<>();
    List<ColumnLayout> layouts = new ArrayList<>();
    for (ColumnLayout layout : store.directory.columns()) {
      PhysicalType type = layout.needsDictionary() ? PhysicalType.INT32 : layout.physicalType();
      columns.add(new ColumnDefinition(layout.fieldId(), "stored", type.getWidestType(), true));
      layouts.add(
          new ColumnLayout(
              layout.fieldId(),
              type,
              layout.encoding(),
              layout.isOptional(),
              layout.isCompressed(),
              layout.pageShift(),
              layout.fixedLength(),
              1,
              layout.base(),
              layout.firstPageBlock()));
    }
    return new Projection(store.fileName, columns, layouts.toArray(ColumnLayout[]::new));
  }

  /**
   * Returns the index of a field id or -1, searching from {@code firstIndex} on, since requests
   * tend to follow the file's order.
   */
  static int findColumn(List<ColumnLayout> storedColumns, int fieldId, int firstIndex) {
    int count = storedColumns.size();
    for (int step = firstIndex; step < firstIndex + count; step++) {
      int index = step < count ? step : step - count;
      if (storedColumns.get(index).fieldId() == fieldId) {
        return index;
      }
    }
    return -1;
  }

  List<ColumnDefinition> getColumns() {
    return columns;
  }

  /** Returns the layout of each requested column, or null for one that the file lacks. */
  @Nullable ColumnLayout[] getLayouts() {
    return layouts;
  }

  /** Returns the requested columns that the file has. */
  List<ColumnLayout> getStoredColumns() {
    return Arrays.stream(layouts).filter(Objects::nonNull).toList();
  }

  /** Returns whether a column is a decimal, whose stored bytes are not yet its value. */
  boolean hasDecimals() {
    return columns.stream().anyMatch(column -> column.type().kind() == ColumnType.Kind.DECIMAL);
  }

  RowBatch decodeRows(int rowCount, ColumnDecoder decoder) {
    Column[] decoded = new Column[layouts.length];
    for (int index = 0; index < decoded.length; index++) {
      ColumnLayout layout = layouts[index];
      ColumnDefinition column = columns.get(index);
      currentEncoder = rowEncoder.findEncoder(index);
      decoded[index] =
          layout == null
              ? Columns.createNulls(column.type(), rowCount)
              : convertColumn(fileName, layout, column, decoder.decodeColumn(layout));
    }
    return rowEncoder.encodeRows(new RowBatch(rowCount, List.of(decoded)));
  }

  /**
   * Converts freshly decoded values, in place if possible, from their stored form to the requested
   * type, which can be wider than the written one.
   */
  static Column convertColumn(
      String fileName, ColumnLayout layout, ColumnDefinition column, Column stored) {
    ColumnType type = column.type();
    if (type.kind() == ColumnType.Kind.DECIMAL
        && !type.isStoredAsLong()
        && layout.physicalType() != PhysicalType.BYTE_ARRAY) {
      return layout.fixedLength() == ColumnValues.DECIMAL_BYTES && stored instanceof BytesColumn
          ? stored
          : SchemaConversion.widenDecimals(stored);
    }
    if (stored instanceof LongColumn longs && type.isStoredAsLong()) {
      long[] values = longs.values();
      if (layout.multiplier() != 1) {
        for (int row = 0; row < longs.rowCount(); row++) {
          values[row] /= layout.multiplier();
        }
      } else if (layout.physicalType() == PhysicalType.FLOAT
          && type.kind() == ColumnType.Kind.DOUBLE) {
        SchemaConversion.widenFloats(values, longs.rowCount());
      }
      return stored;
    }
    if (type.kind() == ColumnType.Kind.UUID && layout.fixedLength() == ColumnValues.DECIMAL_BYTES) {
      return stored;
    }
    if (layout.physicalType() == PhysicalType.BYTE_ARRAY
        && (type.kind() == ColumnType.Kind.STRING
            || type.kind() == ColumnType.Kind.BINARY
            || type.isNested())) {
      return stored;
    }
    throw new CorruptFileException(
        fileName,
        new IllegalArgumentException(
            "column=%s of type=%s has physical_type=%s"
                .formatted(column.name(), type.kind(), layout.physicalType())));
  }

  /** Looks up the dictionary codes {@code codes[0, count)}. */
  BytesColumn decodeCodes(BlockSource blocks, ColumnLayout layout, long[] codes, int count) {
    Dictionary dictionary = (Dictionary) blocks.getBlock(layout.getFirstBlock());
    try {
      return currentEncoder == null
          ? dictionary.decodeValues(codes, count)
          : dictionary.translateValues(codes, count, currentEncoder);
    } catch (IndexOutOfBoundsException e) {
      throw new CorruptFileException(fileName, e);
    }
  }

  /**
   * Spreads the first {@code valueCount} elements of {@code values}, in place, over the non-null
   * rows.
   */
  static LongColumn insertNulls(long[] values, int valueCount, long @Nullable [] validity) {
    if (valueCount == values.length) {
      return new LongColumn(valueCount, values, null);
    }
    for (int row = values.length - 1, index = valueCount; row >= 0; row--) {
      long bit = Bitmaps.getBit(validity, row);
      index -= (int) bit;
      values[row] = values[index] & -bit;
    }
    return new LongColumn(values.length, values, validity);
  }

  /** Spreads {@code values} over the non-null rows. */
  static BytesColumn insertNulls(BytesColumn values, int rowCount, long @Nullable [] validity) {
    if (values.rowCount() == rowCount) {
      return values;
    }
    DictionaryCodes valueCodes = values.codes();
    if (valueCodes != null) {
      char[] codes = new char[rowCount];
      for (int row = 0, index = 0; row < rowCount; row++) {
        codes[row] = Bitmaps.getBit(validity, row) == 0 ? 0 : valueCodes.values()[index++];
      }
      return new BytesColumn(valueCodes.dictionary(), codes, validity);
    }
    int[] valueOffsets = values.offsets();
    int[] offsets = new int[rowCount + 1];
    for (int row = 0, index = 0; row < rowCount; row++) {
      index += (int) Bitmaps.getBit(validity, row);
      offsets[row + 1] = valueOffsets[index];
    }
    return new BytesColumn(rowCount, offsets, values.data(), validity);
  }
}
