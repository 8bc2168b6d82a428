package io.foldlake.format.parquet;

import io.foldlake.format.Bitmaps;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.LongColumn;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Excludes pages by the bounds and null counts in Parquet's ColumnIndex. */
final class PagePruner {
  private PagePruner() {}

  /** Returns the parts of the ascending {@code ranges} that can match {@code filter}. */
  static List<RowRange> pruneRanges(BlockStore store, ColumnFilter filter, List<RowRange> ranges) {
    FileDirectory directory = store.directory;
    boolean isNullTest = filter.operator() == ColumnFilter.Operator.IS_NULL;
    int columnIndex = Projection.findColumn(directory.columns(), filter.column().fieldId(), 0);
    if (columnIndex < 0) {
      return isNullTest ? ranges : List.of();
    }
    Block.Raw block =
        (Block.Raw)
            new BlockSource(store, true, _ -> {})
                .getBlock(directory.getColumnIndexBlock(columnIndex));
    if (block.start == block.end) {
      return ranges;
    }
    ColumnLayout layout = directory.columns().get(columnIndex);
    int pageCount = ((directory.rowCount() - 1) >>> layout.pageShift()) + 1;
    BitSet pagesWithNulls = new BitSet();
    Column bounds;
    try {
      bounds =
          parseColumnIndex(
              new ByteReader(block.data, block.start, block.end),
              layout,
              pageCount,
              pagesWithNulls);
    } catch (IllegalArgumentException e) {
      throw new CorruptFileException(store.fileName, e);
    }
    bounds = Projection.convertColumn(store.fileName, layout, filter.column(), bounds);

    List<RowRange> kept = new ArrayList<>();
    for (RowRange range : ranges) {
      for (int row = range.fromRow(), end; row < range.toRow(); row = end) {
        int page = row >>> layout.pageShift();
        end = Math.min(range.toRow(), (page + 1) << layout.pageShift());
        if (isNullTest
            ? pagesWithNulls.get(page)
            : !bounds.isNull(page) && filter.canMatchRange(bounds, page, pageCount + page)) {
          boolean isAdjacent = !kept.isEmpty() && kept.getLast().toRow() == row;
          kept.add(new RowRange(isAdjacent ? kept.removeLast().fromRow() : row, end));
        }
      }
    }
    return kept;
  }

  /**
   * Returns each page's minimum and then each page's maximum, which are null for a page of nulls.
   */
  private static Column parseColumnIndex(
      ByteReader input, ColumnLayout layout, int pageCount, BitSet pagesWithNulls) {
    PhysicalType type = layout.physicalType();
    int boundCount = 2 * pageCount;
    long[] validity = Bitmaps.allocateBits(boundCount);
    long[] numbers = new long[boundCount];
    int[] offsets = new int[boundCount + 1];
    ByteWriter data = new ByteWriter(0);
    readListHeader(input, pageCount);
    int nullPagesStart = input.skipBytes(pageCount);
    int expectedLength = type.isStoredAsLong() ? type.sizeBytes : layout.fixedLength();
    for (int index = 0; index < boundCount; index++) {
      if (index % pageCount == 0) {
        readListHeader(input, pageCount);
      }
      boolean hasValues = input.getData()[nullPagesStart + index % pageCount] != ThriftWriter.TRUE;
      int maxLength = type == PhysicalType.BYTE_ARRAY ? Integer.MAX_VALUE : expectedLength;
      int length =
          hasValues
              ? input.readVarint("bound_length", expectedLength, maxLength)
              : input.readVarint("bound_length", 0, 0);
      validity[index >>> 6] |= (hasValues ? 1L : 0L) << index;
      if (type.isStoredAsLong()) {
        long bits = input.readFixed(length);
        numbers[index] = length == Integer.BYTES ? (int) bits : bits;
      } else {
        data.writeBytes(input.getData(), input.skipBytes(length), length);
        offsets[index + 1] = data.getLength();
      }
    }
    input.readIntegerField(); // boundary_order
    readListHeader(input, pageCount);
    for (int page = 0; page < pageCount; page++) {
      pagesWithNulls.set(page, input.readZigzag() != 0);
    }
    return type.isStoredAsLong()
        ? new LongColumn(boundCount, numbers, validity)
        : new BytesColumn(boundCount, offsets, data.getData(), validity);
  }

  private static void readListHeader(ByteReader input, int pageCount) {
    ByteReader.checkRange("page_count", input.readListField(), pageCount, pageCount);
  }
}
