package io.foldlake.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SubtaskAssignmentTest {
  @Test
  void keepsTheBucketsOfAnOwnerTogether() {
    assertThat(new SubtaskAssignment(6, List.of("b", "a", "c", "a", "c", "b")).divideBuckets(3))
        .containsExactly(List.of(1, 3), List.of(0, 5), List.of(2, 4));
  }

  @Test
  void leavesTheLastSubtasksEmptyWithoutKnownOwners() {
    assertThat(new SubtaskAssignment(2, List.of()).divideBuckets(4))
        .containsExactly(List.of(0), List.of(1), List.of(), List.of());
  }

  @Test
  void assignsEachBucketOnceAndEvenlyWithFewStreams() {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      int bucketCount = random.nextInt(1, 300);
      int ownerCount = random.nextInt(1, 70);
      int parallelism = random.nextInt(1, 70);
      List<String> owners =
          random.ints(bucketCount, 0, ownerCount).mapToObj(index -> "n" + index).toList();
      List<List<Integer>> subtasks =
          new SubtaskAssignment(bucketCount, owners).divideBuckets(parallelism);
      assertThat(subtasks.stream().flatMap(List::stream).sorted().toList())
          .isEqualTo(IntStream.range(0, bucketCount).boxed().toList());
      assertThat(subtasks)
          .hasSize(parallelism)
          .allSatisfy(
              buckets -> assertThat(buckets.size() - bucketCount / parallelism).isBetween(0, 1));
      long streamCount =
          subtasks.stream()
              .mapToLong(buckets -> buckets.stream().map(owners::get).distinct().count())
              .sum();
      assertThat(streamCount).isLessThan((long) ownerCount + parallelism);
    }
  }
}
