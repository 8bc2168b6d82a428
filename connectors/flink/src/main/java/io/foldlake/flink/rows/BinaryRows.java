package io.foldlake.flink.rows;

import org.apache.flink.core.memory.MemorySegment;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.binary.BinaryRowData;

/** Rows in Flink's binary format, packed into blocks on the heap. */
public final class BinaryRows {
  /** A block of ordinary rows stays in the processor's cache while it is filled by column. */
  static final int BLOCK_ROW_COUNT = 256;

  /**
   * @param segments the one segment of the rows
   * @param offsets the start of each row, and the end of the last
   */
  record Block(MemorySegment[] segments, int[] offsets) {}

  private final int fieldCount;
  private final int rowCount;
  private final Block[] blocks;

  BinaryRows(int fieldCount, int rowCount, Block[] blocks) {
    this.fieldCount = fieldCount;
    this.rowCount = rowCount;
    this.blocks = blocks;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns a view of the row, which stays valid. */
  public RowData getRow(int rowIndex) {
    Block block = blocks[rowIndex / BLOCK_ROW_COUNT];
    int index = rowIndex % BLOCK_ROW_COUNT;
    BinaryRowData row = new BinaryRowData(fieldCount);
    row.pointTo(
        block.segments(),
        block.offsets()[index],
        block.offsets()[index + 1] - block.offsets()[index]);
    return row;
  }
}
