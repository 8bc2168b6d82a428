package io.foldlake.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.foldlake.common.ErrorCode;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.apache.arrow.flight.impl.Flight;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * A DoGet that survives the failure of its gateway. The stream is divided into sections (snapshots,
 * or buckets) whose row order is the same on every gateway. A new attempt starts at the incomplete
 * section and skips the rows of it that were delivered.
 *
 * <p>One thread reads; any thread can call {@link #cancelStream}.
 */
final class ResumableStream implements AutoCloseable {
  /**
   * Received messages are queued up to this size. The event loop requests each next message itself:
   * when the reader did, a busy event loop limited a stream to a few messages for each of its
   * iterations.
   */
  private static final int PREFETCH_BYTES = 6 << 20;

  private static final int MESSAGE_OVERHEAD_BYTES = 1024;

  /** A message, or the end of the call if {@code message} is null. */
  private record Event(byte @Nullable [] message, @Nullable CallFailure failure) {}

  private final GatewayPool pool;
  private final int prefetchBytes;
  private final boolean canBeIdle;
  private final Function<Gateway, byte[]> ticketSupplier;

  private final RetryPolicy retryPolicy;

  private final AtomicLong queuedBytes = new AtomicLong();

  /** Bounded by {@link #prefetchBytes} and one message. */
  private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();

  private volatile @Nullable GatewayCall call;
  private volatile boolean isCancelled;
  private @Nullable Schema schema;
  private @Nullable CallFailure finalFailure;

  /** When the server accepted the current attempt. */
  private @Nullable Long acceptedNanos;

  private long deliveredRowCount;
  private long skipRowCount;
  private boolean isFinished;
  private boolean canRetry = true;

  /** Whether the last attempt has failed, and its successor has not started. */
  private boolean isRetryDue;

  /**
   * The {@code ticketSupplier} returns the ticket that begins at the incomplete section. The {@code
   * streamCount} streams of a reader share {@link #PREFETCH_BYTES}. A stream that {@code canBeIdle}
   * waits for commits between its sections.
   */
  ResumableStream(
      GatewayPool pool,
      int streamCount,
      boolean canBeIdle,
      Function<Gateway, byte[]> ticketSupplier) {
    this.pool = pool;
    this.canBeIdle = canBeIdle;
    this.prefetchBytes = PREFETCH_BYTES / streamCount;
    this.ticketSupplier = ticketSupplier;
    this.retryPolicy = pool.createRetryPolicy();
  }

  void startAttempt() {
    GatewayCall previous = call;
    startAttempt(pool.selectGateway(previous == null ? null : previous.getGateway()));
  }

  void startAttempt(Gateway gateway) {
    skipRowCount = deliveredRowCount;
    GatewayCall attempt =
        gateway.startCall(
            FlightMethod.DO_GET,
            new GatewayCall.Listener() {
              @Override
              public void handleMessage(GatewayCall source, byte[] message) {
                source.setWaiting(false);
                long sizeBytes =
                    queuedBytes.addAndGet((long) message.length + MESSAGE_OVERHEAD_BYTES);
                events.add(new Event(message, null));
                if (sizeBytes < prefetchBytes) {
                  source.requestMessages(1);
                }
              }

              @Override
              public void handleClose(GatewayCall source, @Nullable CallFailure failure) {
                events.add(new Event(null, failure));
              }
            });
    call = attempt;
    if (canBeIdle && pool.hasNodeId(gateway)) {
      attempt.allowIdleness();
    }
    attempt.requestMessages(1);
    attempt.sendMessage(
        Flight.Ticket.newBuilder()
            .setTicket(ByteString.copyFrom(ticketSupplier.apply(gateway)))
            .build()
            .toByteArray());
    attempt.finishSending();
    if (isCancelled) {
      cancelStream();
    }
  }

  /** Waits until the server has accepted the request. */
  Schema awaitSchema() {
    while (schema == null) {
      if (isFinished) {
        throw new IllegalStateException("The stream ended without a schema");
      }
      var unused = receiveMessage(Long.MAX_VALUE);
    }
    return schema;
  }

  /**
   * Returns the next batch that has new rows or metadata. Returns null at the timeout, and at the
   * end of the stream.
   */
  @Nullable ReceivedBatch receiveBatch(long timeoutNanos) {
    long startNanos = System.nanoTime();
    long remainingNanos = timeoutNanos;
    do {
      FlightMessage message = receiveMessage(remainingNanos);
      if (message != null) {
        int rowCount = message.getRowCount();
        int skippedCount = (int) Math.min(skipRowCount, rowCount);
        skipRowCount -= skippedCount;
        // Metadata is no progress by itself: a repeated batch has it too.
        if (skippedCount < rowCount) {
          retryPolicy.recordProgress();
        }
        if (skippedCount < rowCount || !message.metadata().isEmpty()) {
          deliveredRowCount += rowCount - skippedCount;
          return new ReceivedBatch(requireNonNull(schema), message, skippedCount);
        }
      }
      remainingNanos = timeoutNanos - (System.nanoTime() - startNanos);
    } while (!isFinished && remainingNanos > 0);
    return null;
  }

  /** Records that the current section ended with the last received batch. */
  void completeSection() {
    if (skipRowCount > 0) {
      throw new IllegalStateException(
          "A repeated read lacks row_count=" + skipRowCount + " rows of the first read");
    }
    deliveredRowCount = 0;
    retryPolicy.recordProgress();
  }

  /** Makes every later failure final, for a stream whose rows are not repeatable. */
  void disableRetries() {
    canRetry = false;
    requireNonNull(call).disableFailover();
  }

  /** Returns the gateway of the current attempt. */
  Gateway getGateway() {
    return requireNonNull(call).getGateway();
  }

  boolean isFinished() {
    return isFinished;
  }

  /** Handles one event, and returns it if it carries rows or metadata. */
  private @Nullable FlightMessage receiveMessage(long timeoutNanos) {
    retryPolicy.resumeTimeout();
    try {
      return handleNextEvent(timeoutNanos);
    } finally {
      retryPolicy.suspendTimeout();
    }
  }

  private @Nullable FlightMessage handleNextEvent(long timeoutNanos) {
    if (finalFailure != null) {
      throw finalFailure.createException();
    }
    if (isFinished) {
      return null;
    }
    if (isRetryDue) {
      startRetry();
    }
    GatewayCall attempt = requireNonNull(call);
    Event event = events.poll();
    if (event == null) {
      attempt.setWaiting(true);
      try {
        event = events.poll(timeoutNanos, TimeUnit.NANOSECONDS);
      } catch (InterruptedException e) {
        throw RetryPolicy.convertInterruption(e);
      }
    }
    if (isCancelled) {
      throw new CancellationException("The stream was cancelled");
    }
    if (event == null) {
      return null;
    }
    if (event.message() != null) {
      long sizeBytes = (long) event.message().length + MESSAGE_OVERHEAD_BYTES;
      long remainingBytes = queuedBytes.addAndGet(-sizeBytes);
      if (remainingBytes < prefetchBytes && remainingBytes + sizeBytes >= prefetchBytes) {
        attempt.requestMessages(1);
      }
      FlightMessage message = FlightMessage.parseMessage(event.message());
      Schema received = message.getSchema();
      if (received == null) {
        return message;
      }
      schema = received;
      acceptedNanos = System.nanoTime();
    } else if (event.failure() == null) {
      completeSection();
      isFinished = true;
    } else {
      retryAttempt(event.failure());
    }
    return null;
  }

  private void retryAttempt(CallFailure failure) {
    // The changelog of an idle table delivers nothing, but a stream that stayed open between two
    // snapshots was not a failed attempt: a gateway accepts one only if it reaches the coordinator.
    if (canBeIdle
        && deliveredRowCount == 0
        && (failure.error() == null || failure.error().getCode() == ErrorCode.TEMPORARILY_REFUSED)
        && acceptedNanos != null
        && System.nanoTime() - acceptedNanos > TimeUnit.SECONDS.toNanos(1)) {
      retryPolicy.recordProgress();
    }
    acceptedNanos = null;
    // After a schema change, the request names a dropped column.
    if (!canRetry || failure.isSchemaChange() || !retryPolicy.recordFailure(failure)) {
      finalFailure = failure;
      throw failure.createException();
    }
    isRetryDue = true;
    startRetry();
  }

  /** After an interrupt, the retry stays due for the next call. */
  private void startRetry() {
    retryPolicy.awaitDelay();
    startAttempt();
    isRetryDue = false;
  }

  /** Makes the reading thread throw {@link CancellationException}. */
  void cancelStream() {
    isCancelled = true;
    GatewayCall attempt = call;
    if (attempt != null) {
      attempt.cancelCall("the reader was closed");
    }
    events.add(new Event(null, null));
  }

  @Override
  public void close() {
    cancelStream();
    isFinished = true;
  }
}
