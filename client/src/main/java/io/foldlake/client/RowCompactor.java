package io.foldlake.client;

import java.util.BitSet;
import java.util.List;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.BitVectorHelper;
import org.apache.arrow.vector.BufferLayout;
import org.apache.arrow.vector.TypeLayout;
import org.apache.arrow.vector.types.pojo.Schema;

/** Removes the rows outside a mask from the buffers of a decoded batch, in place. */
final class RowCompactor {
  private final BatchDecoder.DecodedBatch batch;
  private final ArrowBuf memory;
  private final BitSet mask;

  /** Moves the consecutive rows {@code [from, to)} to {@code targetRow}. */
  private interface RangeMover {
    void moveRows(int from, int to, int targetRow);
  }

  RowCompactor(BatchDecoder.DecodedBatch batch, BitSet mask) {
    this.batch = batch;
    this.memory = batch.memory();
    this.mask = mask;
  }

  void compactColumns(Schema schema) {
    int bufferIndex = 0;
    for (int column = 0; column < schema.getFields().size(); column++) {
      List<BufferLayout> layouts =
          TypeLayout.getTypeLayout(schema.getFields().get(column).getType()).getBufferLayouts();
      if (batch.nullCounts()[column] > 0) {
        batch.nullCounts()[column] = batch.rowCount() - compactBits(getBuffer(bufferIndex));
      }
      ArrowBuf values = getBuffer(bufferIndex + 1);
      BufferLayout layout = layouts.get(1);
      if (layout.getType() == BufferLayout.BufferType.OFFSET) {
        compactByteArrays(values, getBuffer(bufferIndex + 2));
      } else if (layout.getTypeBitWidth() == 1) {
        compactBits(values);
      } else {
        long valueBytes = layout.getTypeBitWidth() / Byte.SIZE;
        visitRanges((from, to, targetRow) ->
            values.setBytes(
                targetRow * valueBytes, values, from * valueBytes, (to - from) * valueBytes));
      }
      bufferIndex += layouts.size();
    }
  }

  private ArrowBuf getBuffer(int index) {
    return memory.slice(batch.offsets()[index], batch.sizes()[index]);
  }

  private void visitRanges(RangeMover mover) {
    for (int from = mask.nextSetBit(0), targetRow = 0; from >= 0; ) {
      int to = mask.nextClearBit(from);
      mover.moveRows(from, to, targetRow);
      targetRow += to - from;
      from = mask.nextSetBit(to);
    }
  }

  /** Returns the number of set bits that remain. */
  private int compactBits(ArrowBuf bits) {
    int setCount = 0;
    for (int row = mask.nextSetBit(0), targetRow = 0; row >= 0; row = mask.nextSetBit(row + 1)) {
      int bit = BitVectorHelper.get(bits, row);
      BitVectorHelper.setValidityBit(bits, targetRow++, bit);
      setCount += bit;
    }
    return setCount;
  }

  private void compactByteArrays(ArrowBuf offsets, ArrowBuf data) {
    visitRanges((from, to, targetRow) -> {
      int start = offsets.getInt((long) Integer.BYTES * from);
      int targetStart = offsets.getInt((long) Integer.BYTES * targetRow);
      data.setBytes(targetStart, data, start, offsets.getInt((long) Integer.BYTES * to) - start);
      for (long index = 1; index <= to - from; index++) {
        offsets.setInt(
            Integer.BYTES * (targetRow + index),
            offsets.getInt(Integer.BYTES * (from + index)) - start + targetStart);
      }
    });
  }
}
