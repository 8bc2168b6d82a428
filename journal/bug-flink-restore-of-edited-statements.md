# Deleted rows stayed after a restore of reordered Flink statements

An independent test of 667e8db8 stopped a job with two statements into one table, swapped them or changed their filters, and restored it. Rows deleted in the source stayed in the table.

**Cause.** `StatementMergeOperator` identified a stored row by the index of its statement. After the edit, the retraction had another index, so the stored row was written again.

**Fix.** A statement's id is a hash of its plan. A row whose id no statement has any more belongs to the statement that retracts equal values, or else to the next one that changes its key
and has no row of it. Equal values alone would not suffice: an upsert has no before-image, a delete can have only a key, and an edited projection retracts other values.

**Cost.** Stored rows have [version 2](../docs/formats/flink-state.md). A row of version 1 is matched by its values and then by its index, so it still depends on the order if its change has other values.

**Tests.** `deletesRowsAfterRestoreOfEditedStatements` and `keepsSharedKeyThatEditedFilterIncludes` in `FlinkStatementMergeTest`.

## Open

If statements share a key and an edit excludes it from one, that statement's stored row returns when the other deletes the key. The operator gets the same input whether the edited filter
includes the key or not, so discarding such rows would lose valid ones. Expected failure: `deletesSharedKeyThatEditedFilterExcludes`.

The same independent test found that a compiled plan with a finished `VALUES` statement cannot restore its savepoint of d310476: Flink refuses a vertex with "mixed operator finished state",
since the new `StatementIndex` is chained to the finished source. Starting a new chain there was tried, and only moved the error to `StatementMerge`: the statement's writer is finished too,
and now follows that running operator. Not tried: feeding an idle writer from its own statement, which must also keep the savepoints of 9376b3e5, where that writer is running.
