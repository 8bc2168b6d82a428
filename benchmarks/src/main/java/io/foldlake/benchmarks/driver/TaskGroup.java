package io.foldlake.benchmarks.driver;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Threads that are awaited together. The first failure ends the wait, and closing interrupts the
 * rest.
 */
public final class TaskGroup implements AutoCloseable {
  /** The body of a thread. */
  public interface Task {
    void run() throws Exception;
  }

  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> firstFailure = new CompletableFuture<>();

  /** Starts a daemon thread, and returns a future that completes if the task returns. */
  public CompletableFuture<Void> startTask(String name, Task task) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    Runnable body =
        () -> {
          try {
            task.run();
            completion.complete(null);
          } catch (Throwable failure) {
            firstFailure.completeExceptionally(
                new IllegalStateException("%s failed: %s".formatted(name, failure), failure));
          }
        };
    threads.add(Thread.ofPlatform().name(name).daemon().start(body));
    return completion;
  }

  /** Waits until the given tasks have returned. Throws if any task of the group fails first. */
  public void awaitTasks(String description, List<CompletableFuture<Void>> tasks, Duration timeout)
      throws InterruptedException {
    try {
      CompletableFuture.anyOf(
              firstFailure, CompletableFuture.allOf(tasks.toArray(CompletableFuture<?>[]::new)))
          .get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException failure) {
      throw new IllegalStateException(requireNonNull(failure.getCause()).getMessage(), failure);
    } catch (TimeoutException expired) {
      throw new IllegalStateException(
          "Timed out waiting for %s: timeout_seconds=%d"
              .formatted(description, timeout.toSeconds()),
          expired);
    }
  }

  /** A task that is one of several. */
  public interface IndexedTask<T> {
    T run(int index) throws Exception;
  }

  /** Runs a task for each index on a thread of its own, and returns the results in index order. */
  public static <T> List<T> runInParallel(
      String name, List<Integer> indexes, Duration timeout, IndexedTask<T> task)
      throws InterruptedException {
    Map<Integer, T> results = new ConcurrentHashMap<>();
    try (TaskGroup group = new TaskGroup()) {
      group.awaitTasks(
          name,
          indexes.stream()
              .map(index ->
                  group.startTask(name + "-" + index, () -> results.put(index, task.run(index))))
              .toList(),
          timeout);
    }
    return indexes.stream().map(results::get).toList();
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    try {
      for (Thread thread : threads) {
        var _ = thread.join(Duration.ofNanos(deadlineNanos - System.nanoTime()));
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }
}
