# WRONG-1: a time resolved to two snapshots

**Found by** five independent tests. Adjacent windows that ended at the present missed about a tenth of the commits, and `at_time(now())`
changed its answer later.

**Cause.** A snapshot gets its timestamp before its manifest and head update, and the search used the published head. SQL also used the head
of the query's first reference, which precedes `now()`, and accepted future times.

**Fix.** `CommitTimes`, which every interface uses, answers only when the head or the table's `timestampFloor` is after the time. Otherwise
it asks the committer to raise the floor. `SnapshotTimestamps` fixes its own least timestamp, waits for the publication in flight, and stores
the floor in the coordinator, on condition of its term, and in a catalog copy. A successor starts from that floor. After a head update without a
known outcome it refuses, since only a new term fences that update.

The first version always needed a committer, and an independent test showed that such reads then failed while no worker ran. The gateway
now raises the floor itself in that case, in a term of its own.

| Rejected | Reason |
|---|---|
| The coordinator refuses a head update below the floor | A reader that polls the present would make every round fail |
| Publishing an empty snapshot | A reader would create snapshots, and need free disk space |
| A floor only in the committer's memory | A successor's clock can be behind |

**Cost.** A time after the head needs a call to the committer, one log entry and one catalog copy; concurrent requests share them. The copy is
skipped if it fails, so that reads continue on a full disk. SQL refuses a time more than 1 s ahead.

**Tables without a time.** SQL still read them at their head of a moment before DuckDB's `now()`. Reading them at that `now()` is not enough:
a gateway whose clock is behind would miss acknowledged commits, and each probe of a statement has another `now()`. So a statement that names a time function
is planned once to read the heads. `QueryCatalog.fixTime` then takes the latest of their commit times and the clock, and resolves each table at that time.
`QueryTime` hides DuckDB's time functions behind macros of the session. Only a call through DuckDB's own catalog, `system.now()`, passes them.
Such a query has the cost above for each table and one more planning, and waits while a table's committer is replaced. On a busy machine, a count of an idle table took 61 ms with `now()` and 48 ms without.

**Tests.** `CommitTimeScenarioTest`, `QueryTimeTest`, `test_reads_every_commit_up_to_now`, `test_reads_the_latest_snapshot_as_of_now`,
`test_ends_changes_without_an_end_at_now`.
