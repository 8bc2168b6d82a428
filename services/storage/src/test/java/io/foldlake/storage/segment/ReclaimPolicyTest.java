package io.foldlake.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReclaimPolicyTest {
  private final ReclaimPolicy policy = new ReclaimPolicy();

  private List<Segment> selectSegments(int elapsedSeconds, Segment... segments) {
    return policy.selectSegments(
        List.of(segments), Duration.ofSeconds(elapsedSeconds), Long.MAX_VALUE);
  }

  @Test
  void erasesNoPadding() {
    var segment = new Segment(1, 16 << 20, 10, (16 << 20) - 50_000, 50_000, false);
    assertThat(selectSegments(10, segment)).isEmpty();
    assertThat(selectSegments(3600, segment)).isEmpty();
  }

  @Test
  void erasesFewDeadBytesAfterAMinuteAtABoundedRate() {
    var first = new Segment(1, 16 << 20, 10, (16 << 20) - 100, 0, false);
    var second = new Segment(2, 16 << 20, 10, (16 << 20) - 100, 0, false);
    assertThat(selectSegments(10, first, second)).isEmpty();
    assertThat(selectSegments(50, first, second)).isEmpty();
    assertThat(selectSegments(10, first, second)).containsExactly(first);
    assertThat(selectSegments(50, second)).isEmpty();
    assertThat(selectSegments(10, second)).containsExactly(second);
  }
}
