# WRONG-11: two Flink jobs from one savepoint both commit

## Symptom

An independent test of the connectors found it. At the parallelism 1 and 2, both jobs kept running, and a sum was 700 for 400.

## Cause

All writer ids were checked only at the restore. Afterwards a subtask checked its own, so jobs whose rows used different ids never met.

## Fix

One more writer id, `CheckpointRegister`, stores the last checkpoint whose rows may be committed. A subtask advances it by
compare-and-set on the writer's sequence, and only from a checkpoint in its own history.

Claiming the sink once at the restore was rejected: a job that commits nothing would invalidate its savepoint, and the job that took
the savepoint could continue unnoticed.

An independent test of the fix showed that the rows which a restore commits bypassed the register. They now advance it too.

## Cost

For each checkpoint with rows, one read in each subtask, and one commit without rows before the others.

## Test

`FlinkSinkTest.failsSecondJobFromSameSavepointAtOtherParallelism` and `FlinkSinkProtocolTest.registersCheckpointsOfOnlyOneOfTwoConcurrentRuns`.
