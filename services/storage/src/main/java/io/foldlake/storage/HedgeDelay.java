package io.foldlake.storage;

/** Stretches a delay while all transfers are slow, when a hedge would only add to the load. */
final class HedgeDelay {
  /** A transfer is late only at this multiple of the usual time. */
  static final int LATENESS_FACTOR = 4;

  private static final int MAX_DELAY_FACTOR = 16;

  private double delayFactor;

  synchronized long scaleDelay(long nominalNanos) {
    return (long) (nominalNanos * Math.max(1, delayFactor));
  }

  /** Records the fastest remote transfer of an operation, which one slow holder does not delay. */
  synchronized void recordTransferTime(long transferNanos, long nominalDelayNanos) {
    double sample =
        Math.min(MAX_DELAY_FACTOR, (double) LATENESS_FACTOR * transferNanos / nominalDelayNanos);
    delayFactor += (sample - delayFactor) / 4;
  }
}
