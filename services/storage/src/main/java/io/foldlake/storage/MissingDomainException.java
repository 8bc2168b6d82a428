package io.foldlake.storage;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;

/** A put has enough copies, but in too few failure domains. */
public final class MissingDomainException extends FoldlakeException {
  private static final long serialVersionUID = 1L;

  MissingDomainException(String detail) {
    super(ErrorCode.TEMPORARILY_REFUSED, detail);
  }
}
