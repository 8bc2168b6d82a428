# Two statements lost a shared key if their connection options differed

An independent test of the connector declared one table twice, once with `'discovery' = 'false'`. One statement's delete removed the other's row.

**Cause.** Statements were merged only if all their connection options were equal.

**Fix.** They are merged if they have the same table id, and [refused without a common endpoint](flink-statement-unwritten-with-partial-endpoints.md).
The cost is the merge's state.

**Test:** `FlinkStatementMergeTest.keepsRowOfStatementWithOtherConnectionOptions`.
