package io.foldlake.rpc;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import org.jspecify.annotations.Nullable;

/** The body of a failed call's answer; {@code code} is null for an untyped failure. */
@JsonFormat(shape = JsonFormat.Shape.OBJECT) // Every release reads it.
record Failure(@Nullable ErrorCode code, String detail) {
  static Failure fromThrowable(Throwable failure) {
    return failure instanceof FoldlakeException typed
        ? new Failure(typed.getCode(), typed.getDetail())
        : new Failure(null, failure.toString());
  }
}
