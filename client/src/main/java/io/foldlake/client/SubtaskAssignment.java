package io.foldlake.client;

/** Divides the buckets of a table among the parallel subtasks of a streaming job. */
public final class SubtaskAssignment {
  private SubtaskAssignment() {}

  /** Returns the index of the subtask that reads {@code bucket}, below {@code parallelism}. */
  public static int selectSubtask(int bucket, int parallelism) {
    return bucket % parallelism;
  }
}
