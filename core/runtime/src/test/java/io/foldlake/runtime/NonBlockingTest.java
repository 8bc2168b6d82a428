package io.foldlake.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class NonBlockingTest {
  @Test
  void abandonsOnlyTheEnclosingAttempt() {
    List<String> steps = new ArrayList<>();
    Supplier<String> read =
        () -> {
          steps.add("cached");
          NonBlocking.checkBlockingAllowed();
          steps.add("blocked");
          return "value";
        };
    assertThat(NonBlocking.tryRun(read)).isNull();
    assertThat(read.get()).isEqualTo("value");
    assertThat(steps).containsExactly("cached", "cached", "blocked");
  }

  @Test
  void propagatesOtherFailuresAndAllowsBlockingAfterwards() {
    assertThatThrownBy(
            () -> NonBlocking.tryRun(() -> Math.toIntExact(Long.parseLong("9876543210"))))
        .isInstanceOf(ArithmeticException.class);
    assertThat(NonBlocking.isActive()).isFalse();
  }
}
