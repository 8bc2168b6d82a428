# K24 (open): disk use without a bound

**Found by** the project's own records: tombstones under a version column, a forgotten dropped table on a returning node, row files in a long run,
and the changelog of an abandoned consumer. Only [the dropped table](bug-dropped-table-on-returning-disk.md) is fixed.

A delete's version is promised without a time limit, and a consumer is bounded by `consumer_max_lag`. Tombstones without a version, from
restores and retractions, could be dropped, but compaction keeps those too.

**Test**, expected to fail: `UnboundedRetentionScenarioTest.dropsTombstonesWithoutAVersionInAFullCompaction`. The row files have none.
