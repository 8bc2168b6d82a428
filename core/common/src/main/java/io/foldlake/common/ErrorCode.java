package io.foldlake.common;

/** The stable codes that start every error message of the public protocol. */
public enum ErrorCode {
  INVALID_ARGUMENT,
  LIMIT_EXCEEDED,
  TABLE_NOT_FOUND,
  TABLE_EXISTS,
  SEQUENCE_GAP,
  SEQUENCE_REUSED,
  SEQUENCE_TOO_OLD,
  BACKPRESSURE,
  TEMPORARILY_REFUSED,
  COMMIT_UNKNOWN,
  SNAPSHOT_EXPIRED,
  SNAPSHOT_NOT_FOUND,
  DATA_UNAVAILABLE,
  UNAUTHENTICATED,
  PERMISSION_DENIED,
  SCHEMA_CHANGED,
  CONFLICT;

  /** Returns whether the same request can succeed later. */
  public boolean isRetryable() {
    return this == BACKPRESSURE || this == TEMPORARILY_REFUSED || this == COMMIT_UNKNOWN;
  }
}
