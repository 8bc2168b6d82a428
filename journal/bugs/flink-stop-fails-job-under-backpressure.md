# A stop snapshot failed a job that needed unaligned checkpoints

Found by an independent test of the [aligned checkpoint at a stop](flink-stop-with-other-pending-rows.md), which caused it. d310476 did not have it.

**Symptom.** One statement had a stop snapshot and a lookup, and another had so much backpressure that aligned checkpoints expired. The job used up its restarts with 130 of 900 rows written.

**Cause.** The stop suspended the unaligned checkpoints of the whole job, again after each restart, and Flink by default tolerates no expiry. It did so even for a lookup that is chained to its source,
where a barrier cannot overtake rows.

**Fix.** An asynchronous operator asks for alignment only if its task has an input channel. The enumerator aligns a checkpoint from its own snapshot, where it knows the id, and exempts that id from
Flink's failure counter. After an aborted checkpoint it resumes unaligned ones, and the next completed one starts another attempt.

**Cost.** Two more private fields of Flink. While aligned checkpoints expire, the sinks commit about once per `execution.checkpointing.timeout`, and the consumer does not reach the stop.

**Rejected without being built.** Lifting the timeout would stop all commits for good after one lost acknowledgement. Raising the tolerated number of failures races with the checkpoint in progress.

**Test.** `FlinkAlignedCheckpointFailureTest`. Its operator declines aligned checkpoints, which Flink counts as it does an expiry, so it needs no timing.
