# LOSS-23: a rescale of one Flink vertex deletes rows

## Symptom

Independent testing of 0.2.0 found it. Two copies with disjoint keys wrote one table, and the adaptive scheduler raised the sink's vertex from 1 to 2. After updates of all
1,000 rows the table had between 0 and 1,000. Scaling all vertices alike did the same to a union that the connector had set to one subtask.

## Cause

A task replaces a `ForwardPartitioner` by round-robin when the two ends of its edge differ in parallelism. One subtask then committed an update's retraction, and another its upsert.
`ChangeOrder` compared parallelisms only in the plan.

## Fix

Every edge before a sink that has no exchange gets a pointwise partitioner that uses its first channel. So a subtask sends all its rows to one subtask at any two parallelisms.
It also covers insert-only queries, whose last row of a key wins. The [rule that set a union to one subtask](flink-union-reorders-updates.md) is gone.

Flink chains only across a `ForwardPartitioner`, and replaces every subclass of it at run time. The connector's subclass is therefore serialized as the other partitioner once the job graph
has connected two vertices with it. Chains and positional ids stay as they were.

Rejected after reading Flink's source, without being built:

- Predicting the unchained edges repeats six conditions of Flink, and a program can disable chaining after planning.
- Hashing by the table's key is too late before the last edge, and earlier operators do not have that key.
- Failing at unequal parallelism stops every job under an autoscaler.

## Cost

A vertex without an exchange before it has no more busy subtasks than its inputs. A union of unequal parallelisms now keeps that of its first input, in place of 1.

## Test

`FlinkChangeOrderTest.keepsOrderWhenVerticesAreRescaledSeparately`, with and without chaining.
