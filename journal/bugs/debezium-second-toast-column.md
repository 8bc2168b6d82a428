# A complete Debezium input stopped if its table had two TOAST columns

An independent test with PostgreSQL 15 and Debezium found this regression of the fix of [pass-through rows](debezium-pass-through.md). A row changed its key and then one TOAST value
just before a snapshot read it. The rows were right, but the import exited with 1 at the end of the input.

**Cause.** `SnapshotRows` kept the moved row's values until events had replaced every column of the read, including those that were equal in both rows.

**Fix.** It also discards them once events have replaced every column in which the two rows differ. No cost.

**Tests.** In `DebeziumReplayTest`, `acceptsAnUpdateOfTheOnlyToastColumnThatDiffersFromARead` failed before the fix. `reportsASecondToastColumnThatStillDiffersFromARead` covers the remaining stop.
