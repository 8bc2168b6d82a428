# A key that moved between two Flink statements was deleted

An independent test of the connectors wrote `weight < 10` and `weight >= 10` into one table. An update across the bound lost the row, also on d310476.

**Cause.** Flink merges the two sinks behind a union, without a materializer. One statement's insert can precede the other's retraction.

**Fix.** `StatementMergeOperator` keeps each key's live rows, and repeats them after a retraction. A refusal would also have hit statements with disjoint keys.

**Cost.** An exchange, and every row in Flink's state.

**Open.** With `'sink.before-images' = 'false'` the operator cannot count rows, and adding one would break the savepoints that the hint exists for.
Expected failure: `keepsKeyThatMovesWithoutBeforeImages`.

**Test:** `FlinkChangeOrderTest.keepsKeyThatMovesBetweenTwoStatements`.
