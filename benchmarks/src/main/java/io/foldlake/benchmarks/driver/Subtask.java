package io.foldlake.benchmarks.driver;

import io.foldlake.benchmarks.verification.Projection;
import io.foldlake.benchmarks.workload.Workload;
import io.foldlake.client.SubtaskAssignment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One stream of a reader.
 *
 * @param buckets null for the whole table
 */
record Subtask(int readerIndex, Projection projection, @Nullable List<Integer> buckets) {
  /** Returns the subtasks that have buckets, numbering the jobs from {@code firstReaderIndex}. */
  static List<Subtask> listSubtasks(
      List<Workload.Job> jobs, int firstReaderIndex, SubtaskAssignment assignment) {
    List<Subtask> subtasks = new ArrayList<>();
    for (int index = 0; index < jobs.size(); index++) {
      Workload.Job job = jobs.get(index);
      int subtaskCount = Math.min(job.parallelism(), assignment.bucketCount());
      for (List<Integer> buckets : assignment.divideBuckets(subtaskCount)) {
        subtasks.add(
            new Subtask(
                firstReaderIndex + index,
                job.getProjection(),
                job.parallelism() == 1 ? null : buckets));
      }
    }
    return subtasks;
  }
}
