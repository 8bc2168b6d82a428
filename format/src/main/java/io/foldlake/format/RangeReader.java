package io.foldlake.format;

import java.nio.ByteBuffer;

/** Reads verified bytes of one immutable file into a heap buffer. */
@FunctionalInterface
public interface RangeReader {
  ByteBuffer readRange(long offset, int length);
}
