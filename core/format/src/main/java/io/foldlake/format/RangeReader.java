package io.foldlake.format;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Reads verified bytes of one immutable file into a heap buffer. */
@FunctionalInterface
public interface RangeReader {
  ByteBuffer readRange(long offset, int length);

  /** Reads several ranges, by default one after another. */
  default List<ByteBuffer> readRanges(int[] offsets, int[] lengths) {
    List<ByteBuffer> buffers = new ArrayList<>(offsets.length);
    for (int index = 0; index < offsets.length; index++) {
      buffers.add(readRange(offsets[index], lengths[index]));
    }
    return buffers;
  }
}
