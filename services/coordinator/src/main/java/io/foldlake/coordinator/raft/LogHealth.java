package io.foldlake.coordinator.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.JavaUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether the log of one run of Ratis has failed or is stalled. Thread-safe.
 *
 * <p>After a failed write, Ratis keeps the entry or the vote in memory, and acknowledges the
 * repetition of the request. A failure is therefore final for the run. A stall loses nothing, and
 * ends with the write.
 */
final class LogHealth {
  private static final Logger LOG = LoggerFactory.getLogger(LogHealth.class);

  /** A stall is counted in samples, not in elapsed time, so a process pause is not a stall. */
  static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

  private static final int LEADER_STALL_SAMPLE_COUNT = 10;
  private static final int REQUEST_STALL_SAMPLE_COUNT = 30;

  /** A leader is slow if it lags in a third of the last 30 samples. */
  private static final int SLOWNESS_WINDOW_MASK = (1 << 30) - 1;

  private static final int SLOW_SAMPLE_COUNT = 10;

  private volatile @Nullable String failure;
  private volatile boolean isYielding;
  private volatile CompletableFuture<?> awaitedReply = CompletableFuture.completedFuture(null);
  private long sampledFlushIndex;
  private long sampledQuorumIndex = -1;

  /** A bit for each sample, set if the log lacked what a majority had synced one sample before. */
  private int laggingSampleBits;

  private int laggingSampleCount;
  private boolean isRequestRunning;
  private int requestSampleCount;
  private long unstoredTerm;
  private int unstoredTermSampleCount;

  void recordFailure(String cause) {
    if (failure == null) {
      failure = cause;
      LOG.error("The coordinator log has failed, and is not used until it is reopened: {}", cause);
    }
    awaitedReply.completeExceptionally(new IOException(cause));
  }

  boolean hasFailed() {
    return failure != null;
  }

  /** Throws TEMPORARILY_REFUSED after a failure. */
  void requireNoFailure() {
    if (failure != null) {
      throw RecoveryGate.createRefusal("The member's log has failed: " + failure);
    }
  }

  /** Returns whether the member may lead or stand for election. */
  boolean canLead() {
    return failure == null && !isYielding;
  }

  synchronized boolean isWorking() {
    return canLead() && requestSampleCount < REQUEST_STALL_SAMPLE_COUNT;
  }

  synchronized void setRequestRunning(boolean isRunning) {
    isRequestRunning = isRunning;
    requestSampleCount = 0;
  }

  /**
   * Records a failure if {@code currentTerm} stays unstored for as long as a stalled request runs.
   * A Ratis candidate raises and stores its term without the server's monitor and reports no
   * failure, so one comparison cannot tell a running write from a failed one.
   */
  synchronized void checkTerms(long currentTerm, long storedTerm) {
    if (storedTerm >= currentTerm) {
      return;
    }
    if (unstoredTerm != currentTerm) {
      unstoredTerm = currentTerm;
      unstoredTermSampleCount = 0;
    } else if (unstoredTermSampleCount >= REQUEST_STALL_SAMPLE_COUNT) {
      recordFailure("term=%d was not stored".formatted(currentTerm));
    }
  }

  /**
   * Waits for the reply to the running request, or for a failure. Ratis never completes the entries
   * that precede a failed one in the same sync.
   */
  <R> R awaitReply(CompletableFuture<R> reply) throws IOException {
    awaitedReply = reply;
    requireNoFailure();
    try {
      return reply.join();
    } catch (CompletionException e) {
      throw IOUtils.asIOException(JavaUtils.unwrapCompletionException(e));
    }
  }

  /**
   * Called once per {@link #SAMPLE_INTERVAL}.
   *
   * @param quorumIndex on a leader, the last index that a majority has synced without it. A leader
   *     does not yield to members whose disks are as slow as its own
   */
  synchronized void addSample(long flushIndex, long quorumIndex) {
    requestSampleCount += isRequestRunning ? 1 : 0;
    unstoredTermSampleCount++;
    laggingSampleBits =
        (laggingSampleBits << 1 | (flushIndex < sampledQuorumIndex ? 1 : 0)) & SLOWNESS_WINDOW_MASK;
    sampledQuorumIndex = quorumIndex;
    if (flushIndex != sampledFlushIndex) {
      sampledFlushIndex = flushIndex;
      laggingSampleCount = 0;
      isYielding = false;
    } else if (quorumIndex > flushIndex && ++laggingSampleCount == LEADER_STALL_SAMPLE_COUNT) {
      isYielding = true;
      LOG.warn(
          "The coordinator gives up its leadership: its log is stalled at flushIndex={}, while a majority has synced index={}",
          flushIndex,
          quorumIndex);
    }
  }

  /** Returns, once for each series of samples, whether the leader's syncs delay the commits. */
  synchronized boolean takeSlownessReport() {
    boolean isSlow = Integer.bitCount(laggingSampleBits) >= SLOW_SAMPLE_COUNT;
    if (isSlow) {
      laggingSampleBits = 0;
    }
    return isSlow && canLead();
  }
}
