package io.foldlake.faulttests.blackbox;

/** Spaces the commits of a writer that offers a share of the workload's rate. */
final class Pacer {
  /** A writer that was blocked catches up by at most this much. */
  private static final double MAX_BACKLOG_SECONDS = 1;

  private static final long MAX_SLEEP_MILLIS = 100;

  private final ClientContext context;
  private final double rateShare;
  private long lastMicros;
  private double dueCommitCount;

  Pacer(ClientContext context, double rateShare) {
    this.context = context;
    this.rateShare = rateShare;
    this.lastMicros = context.history.getTimeMicros();
  }

  /** Waits until the next commit is due, or the traffic stops. Intervals are even. */
  void awaitCommitTime() {
    while (!context.isStopping()) {
      long nowMicros = context.history.getTimeMicros();
      double commitRate = rateShare * context.getChangeRate() / Traffic.MEAN_ROW_COUNT;
      dueCommitCount =
          Math.min(
              dueCommitCount + commitRate * (nowMicros - lastMicros) / 1e6,
              1 + commitRate * MAX_BACKLOG_SECONDS);
      lastMicros = nowMicros;
      if (dueCommitCount >= 1) {
        dueCommitCount--;
        return;
      }
      ClientContext.sleepMillis(
          (long) Math.min(MAX_SLEEP_MILLIS, 1 + 1000 * (1 - dueCommitCount) / commitRate));
    }
  }
}
