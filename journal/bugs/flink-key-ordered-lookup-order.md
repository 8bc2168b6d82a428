# A savepoint reordered the pending changes of a key-ordered lookup

Found in Flink's source during the [fix of the replay](flink-key-ordered-lookup-replay.md), and then reproduced on a cluster.

**Symptom.** With a watermark and `table.exec.async-lookup.key-ordered-enabled`, a row that was updated before a savepoint had its old value in the sink after the restore.

**Cause.** Finished rows wait behind a watermark until all earlier lookups are complete. In Flink 2.3, `RecordsBuffer.pendingElements` puts the key's active row before them, and does so in their live queue,
so later snapshots repeat it. By its source, a restore also orders the epochs between watermarks by the first key that has them, which can reorder another key's rows.

**Fix.** `OrderedRecordsBuffer` copies each key's rows in input order, and stores all in the initial epoch. The state format is unchanged.

**Cost.** Four private fields of Flink. A watermark that waited in the operator is not restored; the source's next one replaces it.

**Rejected without being built.** Waiting for all lookups at each watermark would stall a job whose lookups are retried.

**Test.** `FlinkKeyOrderedLookupTest.restoresChangesOfKeyInOrderBehindPendingWatermark`.
