# STOP-42: a failover of the job manager during a stop fails the job (open)

## Symptom

Independent testing of 0.2.0 found it. The job manager died while the sink committed the rows of a stop's savepoint. The recovered job failed with `does not match the restored checkpoint`. No row was wrong.

## Cause

Flink recovers from its last checkpoint, which precedes the savepoint. The table has rows that this state would emit again.

## Options

None was built.

- Not committing at a stop breaks the promise that a stop commits everything.
- Skipping the committed rows needs a replay in the same order, which Flink does not give.
- A sink cannot make Flink restore the other operators from the savepoint.

The message and the manual now name the remedy: restore the savepoint, which is complete in the stop's target directory.

## Test

`FlinkKnownIssueTest.continuesAfterFailoverOfJobManagerDuringStop` is expected to fail.
