package io.foldlake.faulttests.simulation;

import java.util.Comparator;
import java.util.PriorityQueue;

/** A processor, link or disk whose capacity is divided among its running jobs by weight. */
final class SharedResource {
  private final EventLoop loop;
  private final PriorityQueue<Job> jobs =
      new PriorityQueue<>(Comparator.comparingDouble(Job::endService).thenComparingLong(Job::id));

  /** The service, in nanoseconds at full speed, that a job of weight 1 would have had so far. */
  private double service;

  private double slowdown = 1;
  private long totalWeight;
  private long updateNanos;
  private long jobCount;
  private long timerCount;

  private record Job(double endService, long id, int weight, Runnable completion) {}

  SharedResource(EventLoop loop) {
    this.loop = loop;
  }

  /** Multiplies the duration of all work, including that of the running jobs. */
  void setSlowdown(double factor) {
    advanceService();
    slowdown = factor;
    setTimer();
  }

  /** Runs {@code completion}, which must not block, after {@code costNanos} of service. */
  void addJob(long costNanos, int weight, Runnable completion) {
    advanceService();
    jobs.add(new Job(service + (double) costNanos / weight, jobCount++, weight, completion));
    totalWeight += weight;
    setTimer();
  }

  private void advanceService() {
    service =
        jobs.isEmpty() ? 0 : service + (loop.getNowNanos() - updateNanos) / slowdown / totalWeight;
    updateNanos = loop.getNowNanos();
  }

  private void setTimer() {
    if (!jobs.isEmpty()) {
      long timerId = ++timerCount;
      loop.addEvent(
          (long) Math.ceil((jobs.element().endService - service) * slowdown * totalWeight),
          () -> {
            if (timerId == timerCount) {
              finishJob();
            }
          });
    }
  }

  private void finishJob() {
    advanceService();
    Job job = jobs.remove();
    totalWeight -= job.weight;
    setTimer();
    job.completion.run();
  }
}
