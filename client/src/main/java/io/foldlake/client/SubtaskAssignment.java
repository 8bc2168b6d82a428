package io.foldlake.client;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides the buckets of a table among the parallel subtasks of a streaming job. A subtask gets the
 * buckets of as few owners as possible, since it has a stream from each. The owners affect only the
 * cost, but all subtasks of a job must use equal instances. See journal/packed-changelog.md.
 *
 * @param bucketOwners the node id of each bucket's owner, or none if they are unknown
 */
public record SubtaskAssignment(int bucketCount, List<String> bucketOwners) {
  /** Returns the assignment for the current owners of {@code table}. Blocks. */
  public static SubtaskAssignment readAssignment(Table table) {
    TableDescription description = table.describeTable();
    return new SubtaskAssignment(description.bucketCount(), description.bucketOwners());
  }

  /**
   * Returns the ascending buckets of each of {@code parallelism} subtasks. Their counts differ by
   * at most 1, and the subtasks without a bucket are the last.
   */
  public List<List<Integer>> divideBuckets(int parallelism) {
    List<Integer> buckets =
        IntStream.range(0, bucketCount)
            .boxed()
            .sorted(
                Comparator.comparing(
                    bucket -> bucketOwners.isEmpty() ? "" : bucketOwners.get(bucket)))
            .toList();
    return IntStream.range(0, parallelism)
        .mapToObj(subtask ->
            buckets
                .subList(
                    computeStartIndex(subtask, parallelism),
                    computeStartIndex(subtask + 1, parallelism))
                .stream()
                .sorted()
                .toList())
        .toList();
  }

  private int computeStartIndex(int subtask, int parallelism) {
    return (int)
        Math.min(bucketCount, (long) subtask * bucketCount / Math.min(parallelism, bucketCount));
  }
}
