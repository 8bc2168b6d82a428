package io.foldlake.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ConcurrentTasksTest {
  @Test
  void repeatsTasksAloneThatWereRefusedTogether() {
    CountDownLatch allStarted = new CountDownLatch(3);
    AtomicInteger runningCount = new AtomicInteger();
    Callable<Integer> task =
        () -> {
          int concurrentCount = runningCount.incrementAndGet();
          allStarted.countDown();
          allStarted.await();
          runningCount.decrementAndGet();
          if (concurrentCount > 1) {
            throw new FoldlakeException(ErrorCode.BACKPRESSURE, "the node has memory for one task");
          }
          return concurrentCount;
        };

    assertThat(ConcurrentTasks.runRepeatableTasks(3, Collections.nCopies(3, task)))
        .containsExactly(1, 1, 1);
  }
}
