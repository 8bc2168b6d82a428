package io.foldlake.server.committer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.foldlake.runtime.Scheduler;
import io.foldlake.server.ManualClock;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A thread that the test has not run stands for one whose task blocks. */
class TableSchedulerTest {
  private static final long RUN_MILLIS = 60_000;

  private final ManualClock clock = new ManualClock();
  private final Deque<Runnable> threads = new ArrayDeque<>();
  private final Deque<Runnable> timers = new ArrayDeque<>();
  private long elapsedMillis;

  private TableScheduler createScheduler(int slotCount, int maxThreadCount) {
    var scheduler =
        (Scheduler)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Scheduler.class},
                (_, method, arguments) -> {
                  switch (method.getName()) {
                    case "execute" -> threads.add((Runnable) arguments[0]);
                    case "schedule" -> timers.add((Runnable) arguments[1]);
                    default -> {
                      return clock.getNanoTime();
                    }
                  }
                  return null;
                });
    return new TableScheduler(scheduler, slotCount, maxThreadCount);
  }

  /** Returns the start times of a table that always has another task. */
  private List<Long> addBusyTable(TableScheduler scheduler, long costMillis) {
    List<Long> startMillis = new ArrayList<>();
    submitRepeatedly(scheduler.createExecutor(), costMillis, startMillis);
    return startMillis;
  }

  private void submitRepeatedly(Executor table, long costMillis, List<Long> startMillis) {
    table.execute(() -> {
      startMillis.add(elapsedMillis);
      clock.advanceMillis(costMillis);
      elapsedMillis += costMillis;
      if (elapsedMillis < RUN_MILLIS) {
        submitRepeatedly(table, costMillis, startMillis);
      }
    });
  }

  @Test
  void replacesBlockedTasksAfterSlotTimeoutUpToThreadLimit() {
    TableScheduler scheduler = createScheduler(2, 5);
    IntStream.range(0, 100).forEach(_ -> scheduler.createExecutor().execute(() -> {}));
    List<Integer> threadCounts = new ArrayList<>(List.of(threads.size()));
    while (!timers.isEmpty()) {
      clock.advanceMillis(250);
      timers.remove().run();
      threadCounts.add(threads.size());
    }
    assertThat(threadCounts).containsExactly(2, 4, 5);

    threads.removeLast().run();
    assertThat(scheduler.hasWaitingTasks()).isFalse();
  }

  @Test
  void sharesTimeEvenlyBetweenCheapAndExpensiveTables() {
    TableScheduler scheduler = createScheduler(1, 1);
    List<Long> expensiveStarts = addBusyTable(scheduler, 100);
    List<List<Long>> cheapStarts =
        IntStream.range(0, 3).mapToObj(_ -> addBusyTable(scheduler, 5)).toList();
    threads.remove().run();

    assertThat(expensiveStarts.size() * 100).isBetween(13_500, 16_500);
    assertThat(cheapStarts)
        .allSatisfy(starts -> assertThat(starts.size() * 5).isBetween(13_500, 16_500));
  }

  @Test
  void boundsDelayOfExpensiveTableAmongManyOthers() {
    TableScheduler scheduler = createScheduler(1, 1);
    List<Long> expensiveStarts = addBusyTable(scheduler, 100);
    IntStream.range(0, 500).forEach(_ -> addBusyTable(scheduler, 1));
    threads.remove().run();

    assertThat(expensiveStarts).hasSizeBetween(50, 60);
  }

  @Test
  void continuesAfterFailedTask() {
    TableScheduler scheduler = createScheduler(1, 1);
    scheduler
        .createExecutor()
        .execute(() -> {
          throw new IllegalStateException();
        });
    List<Long> starts = addBusyTable(scheduler, RUN_MILLIS);

    assertThatIllegalStateException().isThrownBy(threads.remove()::run);
    threads.remove().run();
    assertThat(starts).containsExactly(0L);
  }
}
