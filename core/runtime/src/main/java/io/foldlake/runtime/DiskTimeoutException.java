package io.foldlake.runtime;

import java.io.IOException;
import java.time.Duration;

/** A call of a {@link TimeoutDisk} was abandoned or not started. It implies no damage to a file. */
public final class DiskTimeoutException extends IOException {
  private static final long serialVersionUID = 1L;

  DiskTimeoutException(Duration timeout) {
    super("a disk call has not returned within timeout=%d ms".formatted(timeout.toMillis()));
  }
}
