package io.foldlake.faulttests.blackbox;

/** Spaces the commits of a writer that offers a share of the workload's rate. */
final class Pacer {
  /** A writer that was blocked catches up by at most this much. */
  private static final long MAX_BACKLOG_MICROS = 1_000_000;

  private final ClientContext context;
  private final double rateShare;
  private long nextMicros;

  Pacer(ClientContext context, double rateShare) {
    this.context = context;
    this.rateShare = rateShare;
    this.nextMicros = context.history.getTimeMicros();
  }

  /** Waits until the next commit is due. Intervals are even, so gaps show outages only. */
  void awaitCommitTime() {
    long nowMicros = context.history.getTimeMicros();
    long intervalMicros =
        (long) (1e6 * Traffic.MEAN_ROW_COUNT / (rateShare * context.getChangeRate()));
    nextMicros = Math.max(nextMicros, nowMicros - MAX_BACKLOG_MICROS) + intervalMicros;
    ClientContext.sleepMillis((nextMicros - nowMicros) / 1000);
  }
}
