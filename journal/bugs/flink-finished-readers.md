# Flink refuses a changed plan if a source has readers without a bucket

This bug is open.

## Symptom

An independent test of the documented restore steps found it. A job with a parallelism of 6 reads 4 buckets and stops with a savepoint. Its restore fails with
`mixed operator finished state: [ALL_RUNNING, PARTIALLY_FINISHED]`, even with `execution.state-recovery.ignore-unclaimed-state=true`, in two cases:

- The sink table of a plain copy has gained a column. The connector of d310476 fails too.
- The savepoint is of d310476, and the unchanged job writes a `partial_update` table with a version column. This case ran once.

No row is wrong, and both cases restore if the job ran at a parallelism of 4.

## Cause

`BucketEnumerator.assignSplits` signals that no more splits follow, so a reader without a bucket finishes, and the savepoint records its chain as partly finished.
An operator with a new id counts as running, and Flink refuses a chain that has both kinds.

## Why it is not fixed

No fix was attempted. Existing savepoints already record the finished readers, so keeping such readers running would help only later savepoints.

## Workaround

Restore the earlier plan at a parallelism of at most the source's bucket count, and stop it again. Every reader then has a bucket, and the new savepoint restores
with the changed plan at the original parallelism. This is tested for the added column, but not for the upgrade, where the extra run needs the earlier connector.

## Test

`FlinkKnownIssueTest.restoresChangedPlanWithFinishedReader` is expected to fail. `restoresChangedPlanAfterRescalingToBucketCount` runs the workaround.
Both wait until the reader has finished before they stop the job.
