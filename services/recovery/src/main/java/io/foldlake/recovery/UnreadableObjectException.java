package io.foldlake.recovery;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;

/** A recovery needs a listed object of which it has reached no intact copy. */
final class UnreadableObjectException extends FoldlakeException {
  private static final long serialVersionUID = 1L;

  private final String objectName;

  UnreadableObjectException(ErrorCode code, String detail, String objectName) {
    super(code, detail);
    this.objectName = objectName;
  }

  String getObjectName() {
    return objectName;
  }
}
