# Deleted rows stayed after a restore of reordered Flink statements

An independent test of 667e8db8 stopped a job with two statements into one table, swapped them or changed their filters, and restored it. Rows deleted in the source stayed in the table.

**Cause.** `StatementMergeOperator` identified a stored row by the index of its statement. After the edit, the retraction had another index, so the stored row was written again.

**Fix.** A statement's id is a hash of its plan. A row whose id no statement has any more belongs to the statement that retracts equal values, or else to the next one that changes its key
and has no row of it. Equal values alone would not suffice: an upsert has no before-image, a delete can have only a key, and an edited projection retracts other values.

**Cost.** Stored rows have [version 2](../../docs/formats/flink-state.md). A row of version 1 is matched by its values and then by its index, so it still depends on the order if its change has other values.

**Tests.** `deletesRowsAfterRestoreOfEditedStatements` and `keepsSharedKeyThatEditedFilterIncludes` in `FlinkStatementMergeTest`.

## A statement took the row of another

A review of that fix found two ways to lose a row of a key that two statements share.

| Cause | Fix |
|---|---|
| Any statement without a row of the key replaced the row of an edited one: with an insert, or with the second half of an update | `StatementHistory` stores which ids ran in one plan, since neither of those is an edit of the other. A retraction stays in the state while the key has a row of an unknown id |
| The hash included hints, so a new `scan.stop-snapshot-id` made every statement an edited one | It omits them |

Letting only upsert statements replace such a row was rejected: a key that enters an edited filter is an insert, and its earlier row would return after its delete (`deletesKeyThatEnteredEditedFilter`).

The state has version 3. A savepoint of version 2 has no history, so its first restore keeps the earlier risk, also for unedited statements with scan hints.
Tests: `keepsRowOfEditedStatementWhenAnotherChangesItsKey`, `keepsSharedKeyOfUpsertsAfterRestoreWithOtherScanOptions`, and the fixtures of `FlinkStatementUpgradeTest`.

## An added column changed the ids of unedited statements

An independent test of 5b3a0a81 added a column to a source, restored the same SQL, and lost a row of a key that two statements shared.

**Cause.** Flink pushes a projection into a scan once the query omits a column, which changed the scan's description and its column order. `StatementHistory` protects the row
only while the other statement keeps its id, so the row was still lost if both statements read an altered table.

**Fix.** `PlanNode.getStableDescription` omits the projection and orders the scan's columns by field id. This is part of version 3, which no release had written.

**Tests.** `keepsRowsOfUneditedStatementsAfterAddedColumn` also checks that a deleted row does not return. `discardsStoredRowsOfRemovedStatement` covers a removed statement.

## Open

If statements share a key and an edit excludes it from one, that statement's stored row returns when the other deletes the key. The operator gets the same input whether the edited filter
includes the key or not, so discarding such rows would lose valid ones. Expected failure: `deletesSharedKeyThatEditedFilterExcludes`.
A refusal of the restore would also hit the edits that are right. If two statements are both edited, an insert of one can still replace the other's stored row of its key.
