# The retry of a published restore got SNAPSHOT_EXPIRED

**Found by** an independent check of client histories.

**Cause.** A repetition computes its row counts from the original's base, which nothing keeps.

**Fix.** The writer's history keeps a restore's target, base and row counts, and answers the repetition once a snapshot has expired.
A first fix stored nothing. It gave the counts as -1, and `COMMIT_UNKNOWN` with `base_snapshot_id`.

**Cost.** Manifest format version 3, and one byte for each commit of a writer. A restore that an earlier release published has no
such record, so its late repetition gets `COMMIT_UNKNOWN`, with the id of the published snapshot.

**Tests.** `RestoreScenarioTest.repeatsTheRowCountsAfterItsSnapshotsHaveExpired` and `repeatsOnlyTheSameRestoreWithABaseAfterExpiryAndARestart`.
`ManifestTest` reads the fixture.
