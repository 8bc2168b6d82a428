# A key that moved between two Flink statements was deleted

An independent test of the connectors wrote `weight < 10` and `weight >= 10` into one table. An update across the bound lost the row, also on d310476.

**Cause.** Flink merges the two sinks behind a union without a materializer, or gives each its own writer. One statement's insert can precede the other's retraction.

**Fix.** `StatementSink` routes all statements of the same columns to one writer. Before it, `StatementMergeOperator` keeps each statement's row of a key,
and repeats the others' rows after a retraction. A refusal would also have hit statements with disjoint keys.

The first fix counted rows behind Flink's union. An independent test of it still lost rows with a column list or without sink reuse, where there is no union,
and with `'sink.before-images' = 'false'`, where rows cannot be counted.

**Cost.** An exchange, every row in Flink's state, and idle writers. Replacing an earlier sink's input needs a private field of Flink's `UnionTransformation`.
Flink's operator ids change, so a savepoint of d310476 needs `sink.disjoint-keys`, which keeps the earlier operators. That step was checked by hand with
savepoints of merged and of separate sinks.

**Open.** Under `partial_update`, statements that share only some value columns keep separate writers: one writer would set the other columns to null.
So do statements that declare the table with different schemas. Expected failure: `keepsSharedColumnUnderPartialUpdate`.

**Tests:** `FlinkStatementMergeTest`, and `keepsKeyThatMovesBetweenTwoStatements` and `keepsKeyThatMovesWithoutBeforeImages` in `FlinkChangeOrderTest`.
