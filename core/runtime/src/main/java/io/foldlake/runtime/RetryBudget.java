package io.foldlake.runtime;

import java.time.Duration;

/**
 * Limits a node's retries and hedges to a tenth of its first attempts, so that they cannot sustain
 * an overload. Replacing an attempt on a dead node adds no load, and counts as a first attempt.
 * Thread-safe. See journal/retry-budget.md.
 */
public final class RetryBudget {
  /** A first attempt earns one credit. */
  private static final long CREDITS_PER_RETRY = 10;

  /** Covers the attempts that are in flight when one peer stalls. */
  private static final long MAX_CREDITS = 100 * CREDITS_PER_RETRY;

  /** Ten retries a second, so that a node whose attempts all fail can still recover. */
  private static final long NANOS_PER_CREDIT = Duration.ofMillis(100).toNanos() / CREDITS_PER_RETRY;

  private final Scheduler scheduler;
  private volatile long credits = MAX_CREDITS;
  private long refillNanos;

  public RetryBudget(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void recordFirstAttempt() {
    if (credits < MAX_CREDITS) {
      synchronized (this) {
        credits = Math.min(MAX_CREDITS, credits + 1);
      }
    }
  }

  /** Charges one retry or hedge, and returns true, if the budget has one. */
  public synchronized boolean tryAcquireRetry() {
    refillCredits();
    if (credits < CREDITS_PER_RETRY) {
      return false;
    }
    credits = credits - CREDITS_PER_RETRY;
    return true;
  }

  /** Returns whether half of the budget is left, the condition for attempts that nobody awaits. */
  public synchronized boolean hasSurplus() {
    refillCredits();
    return credits > MAX_CREDITS / 2;
  }

  private void refillCredits() {
    long nowNanos = scheduler.getNanoTime();
    if (credits == MAX_CREDITS) {
      refillNanos = nowNanos;
    }
    long earnedCredits = (nowNanos - refillNanos) / NANOS_PER_CREDIT;
    refillNanos += earnedCredits * NANOS_PER_CREDIT;
    credits = Math.min(MAX_CREDITS, credits + earnedCredits);
  }
}
