# Flink refuses a changed plan if a source has readers without a bucket

## Symptom

An independent test of the documented restore steps found it. A job with a parallelism of 6 reads 4 buckets and stops with a savepoint. Its restore fails with
`mixed operator finished state: [ALL_RUNNING, PARTIALLY_FINISHED]`, even with `execution.state-recovery.ignore-unclaimed-state=true`, in two cases:

- The sink table of a plain copy has gained a column. The connector of d310476 fails too.
- The savepoint is of d310476, and the unchanged job writes a `partial_update` table with a version column. This case ran once.

No row is wrong, and both cases restore if the job ran at a parallelism of 4.

## Cause

`BucketEnumerator.assignSplits` signals that no more splits follow, so a reader without a bucket finishes, and the savepoint records its chain as partly finished.
An operator with a new id counts as running, and Flink refuses a chain that has both kinds.

## Fix

Such a reader emits the final watermark and keeps running. A savepoint of 0.1.0 already records the finished readers, so restore it with the unchanged plan first.

## Tests

`FlinkWriterStateTest.restoresChangedPlanWithMoreReadersThanBuckets` and `FlinkStatementUpgradeTest.restoresFinishedReaderAndFinishedStatement`.
