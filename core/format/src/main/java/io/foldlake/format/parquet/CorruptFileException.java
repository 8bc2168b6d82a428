package io.foldlake.format.parquet;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;

/** A data file that violates its format. */
public final class CorruptFileException extends FoldlakeException {
  private static final long serialVersionUID = 1L;

  CorruptFileException(String fileName, RuntimeException cause) {
    super(
        ErrorCode.DATA_UNAVAILABLE,
        "corrupt data file=%s: %s".formatted(fileName, cause.getMessage()),
        cause);
  }
}
