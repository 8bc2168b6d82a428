package io.foldlake.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class SystemSchedulerTest {
  private final SystemScheduler scheduler = new SystemScheduler();

  @AfterEach
  void closeScheduler() {
    scheduler.close();
  }

  private static int readNiceValue() {
    try {
      String status = Files.readString(Path.of("/proc/thread-self/stat"));
      return Integer.parseInt(status.substring(status.lastIndexOf(')') + 2).split(" ")[16]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void givesEachClassItsPriorityWhicheverClassStartsIt() {
    assumeTrue(readNiceValue() == 0);
    List<Integer> niceValues =
        scheduler
            .submit(
                WorkClass.BACKGROUND,
                () ->
                    Arrays.stream(WorkClass.values())
                        .map(workClass ->
                            scheduler.submit(workClass, SystemSchedulerTest::readNiceValue).join())
                        .toList())
            .join();
    assertThat(niceValues).containsExactly(0, 5, 9, 17, 17);
  }

  @Test
  void startsOnlyDelayedTasksThatWereNotCancelled() {
    var cancelledTask = new CompletableFuture<Boolean>();
    var laterTask = new CompletableFuture<Boolean>();
    scheduler.schedule(Duration.ofMillis(500), () -> cancelledTask.complete(true)).run();
    scheduler.schedule(Duration.ofMillis(600), () -> laterTask.complete(true));
    assertThat(scheduler.await(laterTask, Duration.ofSeconds(30))).isTrue();
    assertThat(scheduler.await(cancelledTask, Duration.ofMillis(10))).isFalse();
  }

  @Test
  void closeCancelsSleepingAndLaterTasks() {
    var hasStarted = new CompletableFuture<Boolean>();
    CompletableFuture<Boolean> sleepingTask =
        scheduler.submit(() -> {
          hasStarted.complete(true);
          scheduler.sleep(Duration.ofHours(1));
          return true;
        });
    hasStarted.join();
    scheduler.close();
    assertThatThrownBy(() -> Futures.join(sleepingTask)).isInstanceOf(CancellationException.class);
    assertThatThrownBy(() -> Futures.join(scheduler.submit(() -> 1)))
        .isInstanceOf(CancellationException.class);
  }
}
