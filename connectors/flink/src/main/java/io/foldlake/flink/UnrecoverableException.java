package io.foldlake.flink;

import io.foldlake.common.FoldlakeException;
import org.apache.flink.runtime.throwable.ThrowableAnnotation;
import org.apache.flink.runtime.throwable.ThrowableType;

/** A failure that a restart would repeat. Flink fails the job whatever its restart strategy. */
@ThrowableAnnotation(ThrowableType.NonRecoverableError)
public final class UnrecoverableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UnrecoverableException(String message) {
    super(message);
  }

  public UnrecoverableException(String message, Throwable cause) {
    super(message, cause);
  }

  /** Returns the error itself if a restart from the same checkpoint can succeed. */
  public static RuntimeException wrapIfPermanent(FoldlakeException error) {
    return switch (error.getCode()) {
      case INVALID_ARGUMENT,
          LIMIT_EXCEEDED,
          TABLE_NOT_FOUND,
          SNAPSHOT_EXPIRED,
          SNAPSHOT_NOT_FOUND,
          SCHEMA_CHANGED ->
          new UnrecoverableException(error.getCode() + ": " + error.getDetail(), error);
      default -> error;
    };
  }
}
