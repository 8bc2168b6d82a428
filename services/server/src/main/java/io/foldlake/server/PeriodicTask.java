package io.foldlake.server;

import io.foldlake.common.FoldlakeException;
import io.foldlake.rpc.RpcException;
import io.foldlake.runtime.Scheduler;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs an action repeatedly, one run at a time, with a pause between runs. A failed run is logged.
 */
public final class PeriodicTask implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);

  private final Scheduler scheduler;
  private final Executor executor;
  private final String name;
  private final Duration interval;
  private final Runnable action;
  private volatile boolean isClosed;

  public PeriodicTask(Scheduler scheduler, String name, Duration interval, Runnable action) {
    this(scheduler, Runnable::run, name, interval, action);
  }

  public PeriodicTask(
      Scheduler scheduler, Executor executor, String name, Duration interval, Runnable action) {
    this.scheduler = scheduler;
    this.executor = executor;
    this.name = name;
    this.interval = interval;
    this.action = action;
  }

  /** Schedules the first run, one interval from now. */
  public void start() {
    scheduler.schedule(interval, () -> executor.execute(this::runAction));
  }

  private void runAction() {
    if (isClosed) {
      return;
    }
    try {
      action.run();
    } catch (FoldlakeException | RpcException | CancellationException e) {
      LOG.info("task={} failed and will run again: {}", name, e.getMessage());
    } catch (RuntimeException e) {
      LOG.error("task={} failed and will run again", name, e);
    }
    start();
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
