package io.foldlake.cli;

import io.foldlake.transfer.commit.ProgressListener;
import java.util.Locale;
import java.util.Optional;

/**
 * Shows progress on standard error when the command runs in a terminal. Closing it erases the line.
 */
final class ProgressBar implements ProgressListener, AutoCloseable {
  private static final int WIDTH = 30;
  private static final long REDRAW_INTERVAL_NANOS = 100_000_000;

  private final boolean isVisible =
      Optional.ofNullable(System.console()).filter(java.io.Console::isTerminal).isPresent();
  private final long startNanos = System.nanoTime();
  private long drawnNanos = startNanos;

  @Override
  public void reportProgress(long rowCount, double fraction) {
    long nowNanos = System.nanoTime();
    if (isVisible && nowNanos - drawnNanos >= REDRAW_INTERVAL_NANOS) {
      drawnNanos = nowNanos;
      int filledWidth = (int) (Math.min(1, fraction) * WIDTH);
      System.err.printf(
          Locale.ROOT,
          "\r[%s%s] %3.0f%%  %,d rows  %,.0f rows/s\033[K",
          "#".repeat(filledWidth),
          "-".repeat(WIDTH - filledWidth),
          100 * fraction,
          rowCount,
          rowCount * 1e9 / (nowNanos - startNanos));
    }
  }

  @Override
  public void close() {
    if (isVisible) {
      System.err.print("\r\033[K");
    }
  }
}
