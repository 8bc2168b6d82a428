package io.foldlake.gateway.call;

import static java.util.Objects.requireNonNull;

import io.foldlake.runtime.NonBlocking;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link MessageSource} while the client reads. A stream that waits for its client or for
 * data holds no thread.
 */
public final class StreamPump implements CallListener {
  private final FlightCall call;
  private final MessageSource source;
  private final @Nullable Executor blockingExecutor;

  /**
   * The wake-ups that are not yet handled; whoever raises it from 0 starts the only running task.
   */
  private final AtomicInteger wakeUpCount = new AtomicInteger();

  private CompletableFuture<?> awaited = MessageSource.READY;
  private boolean isSourceClosed;

  /** The result of {@link MessageSource#sendNext}. */
  private record Step(@Nullable CompletableFuture<?> next) {}

  /** The source runs on the thread that wakes the pump. */
  public StreamPump(FlightCall call, MessageSource source) {
    this(call, source, null);
  }

  /**
   * A step that reaches {@link NonBlocking#checkBlockingAllowed} is repeated on {@code
   * blockingExecutor}. Each such step is a task of its own, so that streams take turns there.
   */
  public StreamPump(FlightCall call, MessageSource source, @Nullable Executor blockingExecutor) {
    this.call = call;
    this.source = source;
    this.blockingExecutor = blockingExecutor;
  }

  public void wakeUp() {
    if (wakeUpCount.getAndIncrement() == 0) {
      handleWakeUps(blockingExecutor == null);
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

  /** {@code canBlock} says whether the current thread can run the next step in any case. */
  private void handleWakeUps(boolean canBlock) {
    int handledCount = 1;
    do {
      if (!sendMessages(canBlock)) {
        requireNonNull(blockingExecutor).execute(() -> handleWakeUps(true));
        return;
      }
      canBlock = blockingExecutor == null;
      if (call.isClosed() && !isSourceClosed) {
        isSourceClosed = true;
        source.close();
      }
      handledCount = wakeUpCount.addAndGet(-handledCount);
    } while (handledCount > 0);
  }

  /** Returns false if it stopped before a step that needs {@code canBlock}. */
  private boolean sendMessages(boolean canBlock) {
    try {
      while (!call.isClosed() && awaited.isDone() && call.isReady()) {
        Step step = canBlock ? runStep() : NonBlocking.tryRun(this::runStep);
        if (step == null) {
          return false;
        }
        canBlock = blockingExecutor == null;
        CompletableFuture<?> next = step.next();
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
    return true;
  }

  private Step runStep() {
    return new Step(source.sendNext());
  }
}
