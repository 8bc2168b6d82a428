package io.foldlake.common;

import org.jspecify.annotations.Nullable;

/** An error with a stable code. The message has the form {@code CODE: detail}. */
public class FoldlakeException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;
  private final String detail;

  public FoldlakeException(ErrorCode code, String detail) {
    this(code, detail, null);
  }

  public FoldlakeException(ErrorCode code, String detail, @Nullable Throwable cause) {
    super(code + ": " + detail, cause);
    this.code = code;
    this.detail = detail;
  }

  /** Returns an INVALID_ARGUMENT error with a formatted detail. */
  @SuppressWarnings("AnnotateFormatMethod")
  public static FoldlakeException invalidArgument(String format, @Nullable Object... arguments) {
    return new FoldlakeException(ErrorCode.INVALID_ARGUMENT, format.formatted(arguments));
  }

  /** Returns a LIMIT_EXCEEDED error with a formatted detail. */
  @SuppressWarnings("AnnotateFormatMethod")
  public static FoldlakeException limitExceeded(String format, @Nullable Object... arguments) {
    return new FoldlakeException(ErrorCode.LIMIT_EXCEEDED, format.formatted(arguments));
  }

  /**
   * Returns this error for a request that has already had {@code effect}. A refusal promises that
   * nothing has changed, so it becomes COMMIT_UNKNOWN.
   */
  public FoldlakeException convertAfterEffect(String effect) {
    return code == ErrorCode.BACKPRESSURE
            || code == ErrorCode.TEMPORARILY_REFUSED
            || code == ErrorCode.TABLE_NOT_FOUND
        ? new FoldlakeException(
            ErrorCode.COMMIT_UNKNOWN, effect + ", and then failed: " + detail, this)
        : this;
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns the message without the code. */
  public String getDetail() {
    return detail;
  }
}
