package io.foldlake.benchmarks.floors;

import io.foldlake.runtime.SystemScheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** A task that another thread runs while its caller waits: two wake-ups. */
final class HandOffCases {
  private static final int BATCH_COUNT = 1000;

  private HandOffCases() {}

  static void measureCases(Meter meter) throws Exception {
    meter.measureCase(
        "hand-off: platform to platform",
        resources -> createHandOffs(resources.addResource(Executors.newSingleThreadExecutor())));
    meter.measureCase(
        "hand-off: platform to virtual", _ -> createHandOffs(Thread::startVirtualThread));
    meter.measureCase(
        "hand-off: virtual to virtual",
        resources -> {
          var callers = resources.addResource(Executors.newVirtualThreadPerTaskExecutor());
          return () ->
              callers.submit(createHandOffs(Thread::startVirtualThread)::runOperations).get();
        });
    meter.measureCase(
        "hand-off: Foldlake's Scheduler",
        resources -> createHandOffs(resources.addResource(new SystemScheduler())::execute));
  }

  private static Meter.Operations createHandOffs(Executor executor) {
    return () -> {
      for (int index = 0; index < BATCH_COUNT; index++) {
        CompletableFuture.runAsync(() -> {}, executor).join();
      }
      return BATCH_COUNT;
    };
  }
}
