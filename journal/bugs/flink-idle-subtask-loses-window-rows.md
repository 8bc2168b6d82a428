# WRONG-12: with an idle timeout, windows lose rows of a commit

## Symptom

An independent test of the connectors found it. After a quiet period, windows counted 41,205 of 101,000 rows.

## Cause

All subtasks were idle. The first to finish the next snapshot emitted its watermark, and Flink did not wait for the others' rows.

## Fix

One subtask reads all buckets of a source with an idle timeout, and marks itself active before it emits changes.
The first version [lowered the parallelism](flink-idle-timeout-reorders-changes.md) for that.

| Rejected | Why |
|---|---|
| Only mark each subtask active | One subtask can finish before another has fetched its rows |
| Release watermarks through the enumerator | Its messages overtake rows in the network buffers |
| Never become idle | A quiet table would stop the event time of a join |

## Cost

Such a source has the throughput of one subtask.

## Test

`FlinkWatermarkTest.countsEveryRowOfSnapshotAfterIdleTimeout`.
