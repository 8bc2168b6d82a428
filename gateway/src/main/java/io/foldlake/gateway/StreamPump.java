package io.foldlake.gateway;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs a {@link MessageSource} while the client reads. A stream that waits for its client or for
 * data holds no thread.
 */
final class StreamPump implements CallListener {
  private final FlightCall call;
  private final MessageSource source;
  private final Executor executor;

  /**
   * The wake-ups that are not yet handled; whoever raises it from 0 starts the only running task.
   */
  private final AtomicInteger wakeUpCount = new AtomicInteger();

  private CompletableFuture<?> awaited = MessageSource.READY;
  private boolean isSourceClosed;

  StreamPump(FlightCall call, MessageSource source, Executor executor) {
    this.call = call;
    this.source = source;
    this.executor = executor;
  }

  void wakeUp() {
    if (wakeUpCount.getAndIncrement() == 0) {
      executor.execute(this::handleWakeUps);
    }
  }

  @Override
  public void onReady() {
    wakeUp();
  }

  @Override
  public void onClose() {
    wakeUp();
  }

  private void handleWakeUps() {
    int handledCount = 1;
    do {
      sendMessages();
      if (call.isClosed() && !isSourceClosed) {
        isSourceClosed = true;
        source.close();
      }
      handledCount = wakeUpCount.addAndGet(-handledCount);
    } while (handledCount > 0);
  }

  private void sendMessages() {
    try {
      while (!call.isClosed() && awaited.isDone() && call.isReady()) {
        CompletableFuture<?> next = source.sendNext();
        if (next == null) {
          call.finishCall();
        } else if (!next.isDone()) {
          awaited = next;
          var _ = next.whenComplete((_, _) -> wakeUp());
        }
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      call.failCall(e);
    }
  }
}
