package io.foldlake.cli;

import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs the independent parts of a command on several threads. */
final class ConcurrentTasks {
  private ConcurrentTasks() {}

  /**
   * As {@link #runTasks}, but after a retryable error the unfinished tasks run again one at a time,
   * since together they can need more memory than a node has.
   */
  static <T> List<T> runRepeatableTasks(int threadCount, List<? extends Callable<T>> tasks) {
    AtomicBoolean isRefused = new AtomicBoolean();
    List<Optional<T>> firstResults =
        runTasks(
            threadCount,
            tasks.stream()
                .<Callable<Optional<T>>>map(task -> () -> tryTask(task, isRefused))
                .toList());
    List<T> results = new ArrayList<>();
    for (Callable<T> task : tasks) {
      results.add(
          firstResults.get(results.size()).orElseGet(() -> runTasks(1, List.of(task)).getFirst()));
    }
    return results;
  }

  private static <T> Optional<T> tryTask(Callable<T> task, AtomicBoolean isRefused)
      throws Exception {
    try {
      return isRefused.get() ? Optional.empty() : Optional.of(task.call());
    } catch (FoldlakeException e) {
      if (!e.getCode().isRetryable()) {
        throw e;
      }
      isRefused.set(true);
      return Optional.empty();
    }
  }

  /**
   * Returns the results in order, once every task has ended. The first failure interrupts the other
   * tasks and is rethrown.
   */
  static <T> List<T> runTasks(int threadCount, List<? extends Callable<T>> tasks) {
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      var completions = new ExecutorCompletionService<T>(executor);
      try {
        List<Future<T>> futures = new ArrayList<>();
        tasks.forEach(task -> futures.add(completions.submit(task)));
        for (int index = 0; index < tasks.size(); index++) {
          completions.take().get();
        }
        return futures.stream().map(Future::resultNow).toList();
      } catch (ExecutionException e) {
        throw switch (e.getCause()) {
          case RuntimeException cause -> cause;
          case IOException cause -> new UncheckedIOException(cause);
          case null, default -> new IllegalStateException(e);
        };
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException(e);
      } finally {
        executor.shutdownNow();
      }
    }
  }
}
