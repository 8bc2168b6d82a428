# A restore gives the sink's state to another operator

## Symptom

A lead from the work on sink column changes. After `ALTER TABLE t ADD note STRING`, the restored job `INSERT INTO t (id, weight) SELECT * FROM src`
ran without an error and never committed the rows in its checkpoint. It also accepted an outdated savepoint. An added filter had the same effect.

## Cause

Without uids, Flink hashes an operator's position in the plan. The added `Calc` moves the `ConstraintEnforcer` to the writer's position.
It receives the writer's state, so Flink finds no unclaimed state. The writer starts as a new one, and the source continues from its position.

## Fix

A writer without state and without a uid reads the metadata at `execution.state-recovery.path`. If that has state of a writer of its table,
the job fails. `execution.state-recovery.ignore-unclaimed-state` disables the check, as it does Flink's, so the documented upgrade steps are unchanged.

## Rejected options

None of these was built.

| Option | Why not |
|---|---|
| A uid for every writer | Earlier savepoints have positional ids |
| Inspect the other operators of the task | Without chaining, the state is in another task |
| An operator coordinator that checks the assignment | It takes part in every checkpoint of every job |

## Cost

Such a restore from the savepoint of a stop was correct, and now needs `ignore-unclaimed-state` once. A writer that has its state reads nothing more.

## Test

`FlinkWriterStateTest`. Without the fix, `keepsUncommittedRowAfterAddedColumn` ends with keys 1 and 3, and without key 2.
