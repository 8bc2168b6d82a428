package io.foldlake.storage;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.nio.ByteBuffer;

/** Verified bytes of an object, with the size of the whole object. */
record ObjectRange(int objectSizeBytes, ByteBuffer content) {
  static FoldlakeException createRangeError(String name, long offset, int length, String sizeText) {
    return new FoldlakeException(
        ErrorCode.DATA_UNAVAILABLE,
        "Range offset=%d, length=%d is outside object %s%s"
            .formatted(offset, length, name, sizeText));
  }
}
