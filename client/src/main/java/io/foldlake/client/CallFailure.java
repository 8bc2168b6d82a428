package io.foldlake.client;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.grpc.Status;
import io.netty.handler.ssl.NotSslRecordException;
import java.security.cert.CertificateException;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Why a call ended.
 *
 * @param error the server's typed error, or null when the call failed without a code
 */
record CallFailure(@Nullable FoldlakeException error, String description) {
  private static final Pattern CODED_MESSAGE = Pattern.compile("([A-Z_]+): (.*)", Pattern.DOTALL);

  /** Returns the error of a message that starts with a known code. */
  static @Nullable FoldlakeException parseError(String message) {
    Matcher matcher = CODED_MESSAGE.matcher(message);
    if (matcher.matches()) {
      for (ErrorCode code : ErrorCode.values()) {
        if (code.name().equals(matcher.group(1))) {
          return new FoldlakeException(code, matcher.group(2));
        }
      }
    }
    return null;
  }

  static CallFailure parseStatus(String endpoint, Status status) {
    String message = Objects.requireNonNullElse(status.getDescription(), "");
    FoldlakeException error = parseError(message);
    if (error != null) {
      return new CallFailure(error, message);
    }
    if (status.getCode() == Status.Code.RESOURCE_EXHAUSTED
        && message.contains("exceeds maximum size")) {
      return new CallFailure(new FoldlakeException(ErrorCode.LIMIT_EXCEEDED, message), message);
    }
    Throwable cause = status.getCause();
    for (Throwable inner = cause; inner != null; inner = inner.getCause()) {
      if (inner instanceof CertificateException) {
        String detail =
            "the certificate of endpoint=%s is not trusted; set FOLDLAKE_CA_FILE to the cluster's ca.crt, and name the host as in its --host: %s"
                .formatted(endpoint, inner.getMessage());
        return new CallFailure(new FoldlakeException(ErrorCode.UNAUTHENTICATED, detail), detail);
      }
    }
    String reason = cause == null ? message : String.valueOf(cause.getMessage());
    if (cause instanceof NotSslRecordException) {
      reason = "the port does not use TLS; a cluster without credentials needs grpc://";
    } else if (endpoint.startsWith("grpc://")
        && (reason.startsWith("Network closed") || reason.contains("Connection reset"))) {
      reason += "; if the cluster is secured, use grpc+tls://";
    }
    return new CallFailure(
        null, "endpoint=%s status=%s %s".formatted(endpoint, status.getCode(), reason));
  }

  /**
   * Returns whether another attempt can succeed. Another gateway can reach a replica that this one
   * cannot.
   */
  boolean isRetryable() {
    return error == null
        || error.getCode().isRetryable()
        || error.getCode() == ErrorCode.DATA_UNAVAILABLE
        || isSchemaChange();
  }

  boolean isSchemaChange() {
    return error != null && error.getCode() == ErrorCode.SCHEMA_CHANGED;
  }

  /** Returns whether a request that was sent can still take effect. */
  boolean isOutcomeUnknown() {
    return error == null || error.getCode() == ErrorCode.COMMIT_UNKNOWN;
  }

  /** Returns the exception for a request that had no effect. */
  FoldlakeException createException() {
    return error == null
        ? new FoldlakeException(
            ErrorCode.TEMPORARILY_REFUSED, "no gateway answered; last failure: " + description)
        : new FoldlakeException(error.getCode(), error.getDetail());
  }
}
