package io.foldlake.table.metadata;

/**
 * What produced a run, in the two lowest bits of its otherwise random id. A committer reads it only
 * from runs that were added during its term, so it is no part of the stored format.
 */
public enum RunOrigin {
  COMMIT(0),
  /** A merge that has kept a slice with deleted rows. */
  PARTIAL_MERGE(1),
  /** A merge that has removed every row that was deleted when it began. */
  COMPLETE_MERGE(2);

  private static final long MASK = 3;

  private final long bits;

  RunOrigin(long bits) {
    this.bits = bits;
  }

  public long createRunId(long randomBits) {
    return (randomBits & ~MASK) | bits;
  }

  public boolean isOriginOf(long runId) {
    return (runId & MASK) == bits;
  }
}
