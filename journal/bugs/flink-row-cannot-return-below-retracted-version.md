# WRONG-20: under partial_update, a Flink row cannot return below its retracted version

## Symptom

An independent test of the connectors found it. Another writer had set a column at version 1. The job wrote version 5,
retracted it, and wrote version 3, which was ignored.

## Cause

A retracted row that keeps values keeps its version. Only an upsert in the commit of its retraction can lower it.

## First fix

`VersionResetOperator` keeps the retracted version in keyed state, and repeats the retraction before a lower upsert.
`TransactionBuffer` no longer splits such a pair, which it did at twice its batch size. A commit that retracts a key twice stores the
higher version, so the operator also remembers the highest one within a checkpoint.

| Rejected | Why |
|---|---|
| The server resets the version of the kept row | The other writer's late rows would overwrite its newer ones, and readers would see a version that nobody wrote |
| Refuse the plan | It is right whenever versions rise |

## Cost

Every updating job into such a table has one more exchange, and state for each key that has left the result. Its sink's operator id changes.

## What it left open

The row has one version for all writers, and the job has overwritten the other's. So the other writer's rows below the retracted
version are still ignored, and the job's row can return below the other's version. No rule on the stored row can correct that, since these
two histories leave the same row, (version 10, the other's value):

| The other writer | The job | The other's next row, at version 2 |
|---|---|---|
| Writes version 1 | Writes version 10, and retracts it | Must apply |
| Writes version 3 | The same | Is late, and must be ignored |

A fix needs a stored version for each writer, which is a new file format and merge rule. It was not built. The job cannot keep the other's version in its state either: it would have to read it atomically with its own commit.

## Decision

The gateway refuses `_op=R` on such a table, and the sink refuses an updating query into it. `VersionResetOperator` is deleted. A retraction of all columns would be
right, but becomes partial once a column is added, and `merge_rule=version` serves that case.

## Tests

`test_refuses_a_retraction_that_would_leave_its_version` and `FlinkPlanCheckTest.refusesOnlyUpdatingQueryUnderPartialUpdateWithVersion`.
