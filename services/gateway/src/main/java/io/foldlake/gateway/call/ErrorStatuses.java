package io.foldlake.gateway.call;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Futures;
import io.grpc.Status;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CancellationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts exceptions to gRPC statuses whose description starts with an error code. */
final class ErrorStatuses {
  private static final Logger LOG = LoggerFactory.getLogger(ErrorStatuses.class);

  /** Keeps a percent-encoded description within the 8 KiB that clients accept for trailers. */
  private static final int MAX_DESCRIPTION_BYTES = 2000;

  private ErrorStatuses() {}

  static Status toStatus(Throwable failure, ErrorCode defaultCode) {
    Throwable cause = Futures.unwrapFailure(failure);
    if (cause instanceof FoldlakeException error) {
      return createStatus(error.getCode(), error.getDetail());
    }
    if (!(cause instanceof CancellationException)) {
      LOG.warn("A Flight call failed without an error code", cause);
    }
    return createStatus(defaultCode, "internal error: " + cause);
  }

  private static Status createStatus(ErrorCode code, String detail) {
    Status status =
        switch (code) {
          case INVALID_ARGUMENT, LIMIT_EXCEEDED, SEQUENCE_GAP, SEQUENCE_REUSED, SEQUENCE_TOO_OLD ->
              Status.INVALID_ARGUMENT;
          case TABLE_NOT_FOUND, SNAPSHOT_EXPIRED, SNAPSHOT_NOT_FOUND -> Status.NOT_FOUND;
          case TABLE_EXISTS -> Status.ALREADY_EXISTS;
          case BACKPRESSURE, TEMPORARILY_REFUSED, DATA_UNAVAILABLE -> Status.UNAVAILABLE;
          case CONFLICT -> Status.ABORTED;
          case COMMIT_UNKNOWN -> Status.UNKNOWN;
          case SCHEMA_CHANGED -> Status.FAILED_PRECONDITION;
          case UNAUTHENTICATED -> Status.UNAUTHENTICATED;
          case PERMISSION_DENIED -> Status.PERMISSION_DENIED;
        };
    String description = code + ": " + detail;
    byte[] bytes = description.getBytes(StandardCharsets.UTF_8);
    return status.withDescription(
        bytes.length <= MAX_DESCRIPTION_BYTES
            ? description
            : new String(bytes, 0, MAX_DESCRIPTION_BYTES, StandardCharsets.UTF_8) + "...");
  }
}
