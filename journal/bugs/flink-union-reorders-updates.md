# Two Flink statements into one table leave stale rows

## Symptom

An independent test of the clients found it. About half of the keys ended at their second to last value.

## Cause

Flink merges the sinks behind a union, which has the parallelism of its first input. The rows of an input of another parallelism were distributed round-robin.

## Fix

`ChangeOrder` sets the parallelism to 1 from every such edge of an updating query to the next exchange. Partitioning the sink's input by
key would come too late: Flink's constraint check is already behind the union.

## Cost

Those operators have the throughput of one subtask.

## Test

`FlinkUpsertStreamTest.keepsOrderOfUpdatesBehindUnionOfDifferentParallelisms`.
