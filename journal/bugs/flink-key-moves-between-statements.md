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

Statements that declared the table with another column order, or without a column that neither writes, still had separate writers. They are now matched by the names of the written columns,
so they have the same cost and upgrade step. Test: `keepsRowOfStatementThatDeclaresAnotherSchema`.

**Open.** Under `partial_update`, statements that share only some value columns keep separate writers: one writer would set the other columns to null.
Expected failure: `keepsSharedColumnUnderPartialUpdate`.

Sending them through the widest statement's writer was tried. That test then passed, but the writer erased another writer's value in a key that only the narrow statement has,
which d310476 kept: `keepsOtherWritersColumnThatOnlyAnotherStatementWrites`. A refusal would hit that job too. A fix needs a writer whose commits
have different columns, which is a new format of its checkpointed transactions. It was not built.

**Tests:** `FlinkStatementMergeTest`, and `keepsKeyThatMovesBetweenTwoStatements` and `keepsKeyThatMovesWithoutBeforeImages` in `FlinkChangeOrderTest`.
