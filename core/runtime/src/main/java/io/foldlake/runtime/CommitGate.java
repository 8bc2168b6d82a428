package io.foldlake.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets work that can wait use a node between its prepares. The owners of a table prepare at the
 * same time, so this frees the network and the disks too, which no thread priority covers. The
 * longer a node's prepares take, the less it gives to other work, down to a quarter of the time.
 * Thread-safe. See journal/scheduler.md.
 */
public final class CommitGate {
  private static final long MAX_CLOSED_NANOS = Duration.ofMillis(300).toNanos();
  private static final long PERIOD_NANOS = MAX_CLOSED_NANOS * 4 / 3;

  private final Scheduler scheduler;
  private int prepareCount;
  private long closeNanos;
  private volatile CompletableFuture<Void> opening = CompletableFuture.completedFuture(null);

  public CommitGate(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Runs work that a commit waits for. */
  public <T> T runPrepare(Supplier<T> prepare) {
    synchronized (this) {
      if (prepareCount++ == 0) {
        closeNanos = scheduler.getNanoTime();
        opening = new CompletableFuture<>();
      }
    }
    try {
      return prepare.get();
    } finally {
      CompletableFuture<Void> opened;
      synchronized (this) {
        opened = --prepareCount == 0 ? opening : null;
      }
      if (opened != null) {
        opened.complete(null);
      }
    }
  }

  /** Waits until a slice of other work may run. The caller holds nothing that a prepare needs. */
  public void awaitTurn() {
    if (opening.isDone()) {
      return;
    }
    CompletableFuture<Void> awaited;
    long remainingNanos;
    synchronized (this) {
      awaited = opening;
      remainingNanos = MAX_CLOSED_NANOS - (scheduler.getNanoTime() - closeNanos) % PERIOD_NANOS;
    }
    if (remainingNanos > 0) {
      var _ = scheduler.await(awaited, Duration.ofNanos(remainingNanos));
    }
  }
}
