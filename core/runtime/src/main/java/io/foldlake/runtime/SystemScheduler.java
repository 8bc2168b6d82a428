package io.foldlake.runtime;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The system clock and cached platform threads. All threads are daemon threads. */
public final class SystemScheduler implements Scheduler, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SystemScheduler.class);
  private static final Duration THREAD_KEEP_ALIVE = Duration.ofSeconds(20);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private final SplittableRandom random =
      new SplittableRandom(new SecureRandom().nextLong()).split();
  private final ScheduledThreadPoolExecutor timer;
  private final ThreadPoolExecutor foregroundPool;
  private final ThreadPoolExecutor backgroundPool;
  private volatile boolean isClosed;

  public SystemScheduler() {
    this("foldlake");
  }

  public SystemScheduler(String threadNamePrefix) {
    timer =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().daemon().name(threadNamePrefix + "-timer").factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    timer.setRemoveOnCancelPolicy(true);
    timer.prestartCoreThread();
    foregroundPool = createPool(threadNamePrefix + "-task-", Thread::new);
    backgroundPool = createPool(threadNamePrefix + "-background-", BackgroundThread::new);
  }

  private static ThreadPoolExecutor createPool(
      String namePrefix, Function<Runnable, Thread> constructor) {
    var threadCount = new AtomicInteger();
    return new ThreadPoolExecutor(
        0,
        Integer.MAX_VALUE,
        THREAD_KEEP_ALIVE.toMillis(),
        TimeUnit.MILLISECONDS,
        new SynchronousQueue<>(),
        task -> {
          Thread thread = constructor.apply(task);
          thread.setName(namePrefix + threadCount.getAndIncrement());
          thread.setDaemon(true);
          return thread;
        },
        new ThreadPoolExecutor.DiscardPolicy());
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getCurrentTimeMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long generateRandomLong() {
    synchronized (random) {
      return random.nextLong();
    }
  }

  @Override
  public void execute(Runnable task) {
    startTask(foregroundPool, task);
  }

  @Override
  public void executeInBackground(Runnable task) {
    startTask(backgroundPool, task);
  }

  @Override
  public <T> CompletableFuture<T> submit(Supplier<T> task) {
    CompletableFuture<T> result = Scheduler.super.submit(task);
    if (isClosed) {
      result.completeExceptionally(createClosedException());
    }
    return result;
  }

  private void startTask(Executor pool, Runnable task) {
    // A new thread inherits its creator's nice value and cannot lower it again.
    if (Thread.currentThread() instanceof BackgroundThread) {
      timer.execute(() -> startTask(pool, task));
    } else {
      pool.execute(() -> runTask(task));
    }
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      if (!isClosed) {
        LOG.error("Task failed", e);
      }
    }
  }

  @Override
  public Runnable schedule(Duration delay, Runnable task) {
    Future<?> start =
        timer.schedule(
            () -> execute(task), TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
    return () -> start.cancel(false);
  }

  @Override
  public void sleep(Duration duration) {
    requireOpen();
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw createClosedException();
    }
  }

  @Override
  public boolean await(CompletableFuture<?> future, Duration timeout) {
    if (future.isDone()) {
      return true;
    }
    requireOpen();
    try {
      future.get(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException | CancellationException | TimeoutException e) {
      return future.isDone();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw createClosedException();
    }
  }

  private void requireOpen() {
    if (isClosed) {
      throw createClosedException();
    }
  }

  private static CancellationException createClosedException() {
    return new CancellationException("the scheduler is closed or the task was interrupted");
  }

  /**
   * Discards later and delayed tasks, interrupts running ones and waits up to 2 s for each pool.
   */
  @Override
  public void close() {
    isClosed = true;
    List<ExecutorService> pools = List.of(timer, foregroundPool, backgroundPool);
    pools.forEach(ExecutorService::shutdownNow);
    try {
      for (ExecutorService pool : pools) {
        if (!pool.awaitTermination(CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
          LOG.debug("Tasks are still running after timeout={}", CLOSE_TIMEOUT);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
