package io.foldlake.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a reader in virtual time. The result of a read is the time of its start. */
class HeadReaderTest {
  private static final int OWNER_COUNT = 50;
  private static final long READ_NANOS = 400_000;
  private static final long RUN_NANOS = 20_000_000_000L;
  private static final long MAX_INTERVAL_NANOS = 25_000_000;

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Long> latencies = new ArrayList<>();
  private final HeadReader<Long> reader = createReader(this::readHead);
  private int readCount;
  private int staleCount;

  private HeadReader<Long> createReader(Supplier<Long> read) {
    return new HeadReader<>(scheduler, read, () -> OWNER_COUNT);
  }

  private long readHead() {
    long startNanos = scheduler.getNanoTime();
    readCount++;
    scheduler.sleep(Duration.ofNanos(READ_NANOS));
    return startNanos;
  }

  private CompletableFuture<Void> requestHead(boolean isUrgent) {
    long requestNanos = scheduler.getNanoTime();
    return reader
        .requestHead(isUrgent)
        .thenAccept(startNanos -> {
          staleCount += startNanos < requestNanos ? 1 : 0;
          latencies.add(scheduler.getNanoTime() - requestNanos);
        });
  }

  /** Schedules 400 requests a second with exponential gaps, and returns their count. */
  private int scheduleOpenLoop(boolean isUrgent) {
    int requestCount = 0;
    for (long delayNanos = 0;
        delayNanos < RUN_NANOS;
        delayNanos += (long) (2_500_000 * random.nextExponential())) {
      scheduler.schedule(
          Duration.ofNanos(delayNanos),
          () -> {
            var _ = requestHead(isUrgent);
          });
      requestCount++;
    }
    return requestCount;
  }

  private void scheduleClosedLoop() {
    if (scheduler.getNanoTime() < RUN_NANOS) {
      scheduler.schedule(
          Duration.ofNanos(random.nextLong(100_000, 300_000)),
          () -> {
            var _ = requestHead(false).thenRun(this::scheduleClosedLoop);
          });
    }
  }

  @Test
  void boundsTheReadsOfIndependentCallers() {
    int requestCount = scheduleOpenLoop(false);
    scheduler.runEvents();

    assertThat(latencies).hasSize(requestCount);
    assertThat(staleCount).isZero();
    assertThat(readCount).isLessThan(requestCount / 8);
    assertThat(latencies).allMatch(nanos -> nanos <= MAX_INTERVAL_NANOS + READ_NANOS);
  }

  @Test
  void delaysAnUrgentRequestOnlyByTheRunningRead() {
    int requestCount = scheduleOpenLoop(true);
    scheduler.runEvents();

    assertThat(latencies).hasSize(requestCount).allMatch(nanos -> nanos <= 2 * READ_NANOS);
    assertThat(staleCount).isZero();
  }

  @Test
  void doesNotDelayALoneCaller() {
    scheduleClosedLoop();
    scheduler.runEvents();

    assertThat(latencies).isNotEmpty().containsOnly(READ_NANOS);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 64})
  void keepsTheIntervalShortForCallersThatWaitForTheirReplies(int callerCount) {
    for (int caller = 0; caller < callerCount; caller++) {
      scheduleClosedLoop();
    }
    scheduler.runEvents();

    assertThat(staleCount).isZero();
    assertThat(latencies.stream().mapToLong(nanos -> nanos).average().orElseThrow())
        .isLessThan(3.0 * READ_NANOS);
  }

  @Test
  void runsAllSearchesOfAReadBeforeTheirResultsComplete() {
    List<String> steps = new ArrayList<>();
    for (int caller = 0; caller < 3; caller++) {
      var _ =
          reader
              .searchHead(
                  false,
                  head -> {
                    steps.add("search");
                    return CompletableFuture.completedFuture(head);
                  })
              .thenRun(() -> steps.add("reply"));
    }
    scheduler.runEvents();

    assertThat(steps).containsExactly("search", "search", "search", "reply", "reply", "reply");
  }

  @Test
  void completesASearchWithoutWaitingForAnUnfinishedOne() {
    CompletableFuture<Long> unfinished = reader.searchHead(false, _ -> new CompletableFuture<>());
    CompletableFuture<Long> finished =
        reader.searchHead(false, _ -> CompletableFuture.completedFuture(7L));
    scheduler.runEvents();

    assertThat(unfinished).isNotDone();
    assertThat(finished).isCompletedWithValue(7L);
  }

  @Test
  void readsAgainAfterAFailure() {
    var failure = new IllegalStateException("the first read fails");
    HeadReader<Long> failingReader =
        createReader(() -> {
          if (readCount++ == 0) {
            throw failure;
          }
          return 7L;
        });

    CompletableFuture<Long> first = failingReader.requestHead(false);
    scheduler.runEvents();
    CompletableFuture<Long> second = failingReader.requestHead(false);
    scheduler.runEvents();

    assertThat(first.exceptionNow()).isSameAs(failure);
    assertThat(second).isCompletedWithValue(7L);
  }

  /** Supports one blocking task at a time, inside which the other events run. */
  private static final class VirtualScheduler implements Scheduler {
    private record Event(long timeNanos, Runnable task) {}

    private final PriorityQueue<Event> events =
        new PriorityQueue<>(Comparator.comparingLong(Event::timeNanos));
    private long nowNanos;

    void runEvents() {
      await(new CompletableFuture<>(), Duration.ofNanos(2 * RUN_NANOS));
    }

    @Override
    public long getNanoTime() {
      return nowNanos;
    }

    @Override
    public long getCurrentTimeMillis() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long generateRandomLong() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
      schedule(Duration.ZERO, task);
    }

    @Override
    public Runnable schedule(Duration delay, Runnable task) {
      Event event = new Event(nowNanos + delay.toNanos(), task);
      events.add(event);
      return () -> events.remove(event);
    }

    @Override
    public void sleep(Duration duration) {
      await(new CompletableFuture<>(), duration);
    }

    @Override
    public boolean await(CompletableFuture<?> future, Duration timeout) {
      long endNanos = nowNanos + timeout.toNanos();
      while (!future.isDone() && !events.isEmpty() && events.element().timeNanos() <= endNanos) {
        Event event = events.remove();
        nowNanos = event.timeNanos();
        event.task().run();
      }
      nowNanos = future.isDone() ? nowNanos : endNanos;
      return future.isDone();
    }
  }
}
