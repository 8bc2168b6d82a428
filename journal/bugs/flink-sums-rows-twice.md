# WRONG-33: Flink adds rows twice after an abandoned savepoint or a downscale

Independent testing of 0.2.0 found both.

## A job from a savepoint that a failover abandoned

A job took a savepoint and failed over to the earlier checkpoint. A second job started from the savepoint, and 300 to 400 ids had a sum of 2 for 1.

**Cause.** The second job committed the savepoint's rows under the first job's run id. The first counts every lower checkpoint id of its run as an ancestor, so it saw no conflict when it committed the same rows.

**Fix.** Before a job commits rows of the checkpoint that it was started from, it advances the register to `restored-RUN-CHECKPOINT`. Only jobs from that checkpoint have this position in their history.
A restore that has nothing left to commit leaves the register alone, so a mistaken restore does not invalidate a later checkpoint.

Recording the checkpoint ids that a failover skips was rejected on paper. After a regional failover, a subtask that was not restarted rightly registers the savepoint's id, and would also advance the register
past the other job. Fencing at every failover would make the savepoint of a crashing job unusable.

**Cost.** A job that starts from a savepoint of a running job, before that has committed its rows, now wins at once. A restore reads the last transaction of each subtask twice.

**Tests.** `refusesRunWhoseAbandonedSavepointIsRestored` and `keepsLaterCheckpointAfterRestoreThatCommitsNothing` in `FlinkSinkProtocolTest`.

## A downscale without checkpoints

Subtask 1 of 2 had committed when the adaptive scheduler restarted the job with one subtask. The job finished, with a sum of 2 for half of the ids.

**Cause.** A subtask checked only its own writer id.

**Fix.** The first subtask to commit stores the parallelism in the table, and an attempt at another fails before it commits. A value in the job manager would not survive its failover.

**Cost.** Two or three calls for each subtask. Above a parallelism of 1, one commit without rows for each sink, and a writer id that never expires.

**Test.** `FlinkSinkTest.failsAttemptWithoutCheckpointsAtLowerParallelism`.
