package io.foldlake.faulttests.blackbox;

/** A part of a history that breaks a guarantee. */
record Violation(Kind kind, String description) {
  enum Kind {
    /** An acknowledged commit is not in the snapshot that its reply named. */
    LOST_COMMIT,
    /** A commit has two positions, or a position two commits. */
    DUPLICATE_COMMIT,
    /** A refused or abandoned commit took effect. */
    REFUSED_COMMIT_APPLIED,
    /**
     * A writer's commits are out of sequence, or a commit precedes what was seen before it began.
     */
    COMMIT_ORDER,
    /** A read of the latest snapshot missed what was acknowledged or seen before it began. */
    STALE_READ,
    WRONG_SCAN,
    WRONG_LOOKUP,
    WRONG_CHANGES,
    /** A stream skipped or repeated a snapshot, or a consumer did not reach the last one. */
    STREAM_GAP,
    /** A retained position got SNAPSHOT_EXPIRED, or an expired one did not. */
    WRONG_EXPIRY,
    RUN_BOUND,
    /** A writer's source position is not that of its last published commit. */
    WRONG_SOURCE_POSITION,
    /** A scan has other columns than the last alteration before its snapshot. */
    WRONG_SCHEMA,
    /** An added column that a commit lacks has another value than in the row that it updated. */
    WRONG_INHERITED_VALUE,
    REVOKED_TOKEN_ACCEPTED,
    /** An error that no fault explains, or no recovery after the faults. */
    FAILURE
  }
}
