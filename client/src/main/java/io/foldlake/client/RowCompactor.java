package io.foldlake.client;

import java.util.BitSet;
import java.util.List;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.BitVectorHelper;
import org.apache.arrow.vector.BufferLayout;
import org.apache.arrow.vector.TypeLayout;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;

/** Removes the rows outside a mask from the buffers of a decoded batch, in place. */
final class RowCompactor {
  private final BatchDecoder.DecodedBatch batch;
  private final ArrowBuf memory;
  private int nodeIndex;
  private int bufferIndex;

  /** Moves the consecutive rows {@code [from, to)} to {@code targetRow}. */
  private interface RangeMover {
    void moveRows(int from, int to, int targetRow);
  }

  RowCompactor(BatchDecoder.DecodedBatch batch) {
    this.batch = batch;
    this.memory = batch.memory();
  }

  /** Compacts the next nodes of the batch, which are those of {@code fields}. */
  void compactFields(List<Field> fields, BitSet mask) {
    int rowCount = mask.cardinality();
    for (Field field : fields) {
      List<BufferLayout> layouts = TypeLayout.getTypeLayout(field.getType()).getBufferLayouts();
      int firstBuffer = bufferIndex;
      int node = nodeIndex++;
      bufferIndex += layouts.size();
      batch.lengths()[node] = rowCount;
      if (batch.nullCounts()[node] > 0) {
        batch.nullCounts()[node] = rowCount - compactBits(getBuffer(firstBuffer), mask);
      }
      if (field.getType() instanceof ArrowType.Struct) {
        compactFields(field.getChildren(), mask);
        continue;
      }
      ArrowBuf values = getBuffer(firstBuffer + 1);
      BufferLayout layout = layouts.get(1);
      if (!field.getChildren().isEmpty()) {
        BitSet entries = new BitSet();
        compactOffsets(values, mask, (from, to, targetStart) -> entries.set(from, to));
        compactFields(field.getChildren(), entries);
      } else if (layout.getType() == BufferLayout.BufferType.OFFSET) {
        ArrowBuf data = getBuffer(firstBuffer + 2);
        compactOffsets(
            values,
            mask,
            (from, to, targetStart) -> data.setBytes(targetStart, data, from, (long) to - from));
      } else if (layout.getTypeBitWidth() == 1) {
        compactBits(values, mask);
      } else {
        long valueBytes = layout.getTypeBitWidth() / Byte.SIZE;
        visitRanges(
            mask,
            (from, to, targetRow) ->
                values.setBytes(
                    targetRow * valueBytes, values, from * valueBytes, (to - from) * valueBytes));
      }
    }
  }

  private ArrowBuf getBuffer(int index) {
    return memory.slice(batch.offsets()[index], batch.sizes()[index]);
  }

  private static void visitRanges(BitSet mask, RangeMover mover) {
    for (int from = mask.nextSetBit(0), targetRow = 0; from >= 0; ) {
      int to = mask.nextClearBit(from);
      mover.moveRows(from, to, targetRow);
      targetRow += to - from;
      from = mask.nextSetBit(to);
    }
  }

  /** Returns the number of set bits that remain. */
  private static int compactBits(ArrowBuf bits, BitSet mask) {
    int setCount = 0;
    for (int row = mask.nextSetBit(0), targetRow = 0; row >= 0; row = mask.nextSetBit(row + 1)) {
      int bit = BitVectorHelper.get(bits, row);
      BitVectorHelper.setValidityBit(bits, targetRow++, bit);
      setCount += bit;
    }
    return setCount;
  }

  /** {@code contentMover} receives each range of the bytes or entries that remain. */
  private static void compactOffsets(ArrowBuf offsets, BitSet mask, RangeMover contentMover) {
    visitRanges(
        mask,
        (from, to, targetRow) -> {
          int start = offsets.getInt((long) Integer.BYTES * from);
          int targetStart = offsets.getInt((long) Integer.BYTES * targetRow);
          contentMover.moveRows(start, offsets.getInt((long) Integer.BYTES * to), targetStart);
          for (long index = 1; index <= to - from; index++) {
            offsets.setInt(
                Integer.BYTES * (targetRow + index),
                offsets.getInt(Integer.BYTES * (from + index)) - start + targetStart);
          }
        });
  }
}
