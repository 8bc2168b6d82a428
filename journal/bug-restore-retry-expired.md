# The retry of a published restore got SNAPSHOT_EXPIRED

**Found by** an independent check of client histories.

**Cause.** A repetition computes its row counts from the original's base, which nothing keeps.

**Fix.** If the writer's history has that restore, the reply has its snapshot ids, and the counts -1. With `base_snapshot_id` the rows cannot be
compared, so it is `COMMIT_UNKNOWN`. Storing the counts would need a new manifest format.

**Test.** `RestoreScenarioTest.answersARepetitionAfterItsSnapshotsHaveExpired`. The counts are open, and
`repeatsTheRowCountsAfterItsSnapshotsHaveExpired` is expected to fail.
