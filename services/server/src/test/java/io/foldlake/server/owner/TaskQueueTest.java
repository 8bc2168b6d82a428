package io.foldlake.server.owner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskQueueTest {
  @Test
  void refusesTasksBeyondItsCapacityUntilItHasRunOthers() {
    List<Runnable> workers = new ArrayList<>();
    List<String> finishedNames = new ArrayList<>();
    TaskQueue queue = new TaskQueue(workers::add, 1, 100_000);
    queue.addTask(() -> finishedNames.add("first"), 40_000);
    queue.addTask(() -> finishedNames.add("second"), 40_000);

    assertThatThrownBy(() -> queue.addTask(() -> finishedNames.add("refused"), 40_000))
        .isInstanceOfSatisfying(
            FoldlakeException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.BACKPRESSURE));
    workers.removeFirst().run();
    queue.addTask(() -> finishedNames.add("oversized"), 200_000);
    workers.removeFirst().run();

    assertThat(finishedNames).containsExactly("first", "second", "oversized");
  }
}
