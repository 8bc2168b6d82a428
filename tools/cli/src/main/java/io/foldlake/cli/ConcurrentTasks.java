package io.foldlake.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs the independent parts of a command on several threads. */
final class ConcurrentTasks {
  private ConcurrentTasks() {}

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
