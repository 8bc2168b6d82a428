# LOSS-18: a changed Flink plan loses a checkpoint's uncommitted rows

## Symptom

Found by reading. The writer's operator id was a hash of its position. Under `ignore-unclaimed-state`, which the restore steps prescribed, a changed plan
started a new writer while the source continued. This entry supersedes [flink-writer-state-id.md](flink-writer-state-id.md).

## Fix

| Part | Why |
|---|---|
| The uid `foldlake-sink/TABLE_ID/N` | It depends neither on the plan nor on the table's name |
| `UnclaimedWriters` recovers a table's writer states that Flink assigned to no writer | A uid alone still loses a removed statement's rows, and those of a savepoint without uids |
| `PositionalIds` gives Flink the ids of a 0.1.0 savepoint as uid hashes | Otherwise every job needs `ignore-unclaimed-state` to upgrade, and Flink refuses a chain with a finished subtask |
| `InputCheck` refuses changed ids before the writer | See below |
| A reader without a bucket emits the final watermark and keeps running | Flink refuses a changed chain that has a finished subtask |

## A wrong guess

The first version had no `InputCheck`. `restoresSumOfWidenedColumn` then failed later than before, in the aggregate, which showed that the writer's
positional id had also been the job's only check of its other ids. Without it, two statements that scan one table can be reordered, and their sources
exchange positions unnoticed. The id of the first operator in the writer's chain covers all ids before it and permits an added filter, so the writer stores that.

## Rejected options

None of these was built.

| Option | Why not |
|---|---|
| A pass-through operator at the old position, which claims old state | It copies every row for good, and still loses the state after a plan change |
| A uid from the table's name or written columns | A rename or an added column changes it |
| Refuse unclaimed state that has rows | The savepoint of a stop has them too. Telling the two apart reads as much as committing them |

## Open

A restore without `execution.state-recovery.path` is visible to a writer only if an operator of its task has state. A 0.1.0 checkpoint that is restored that way,
with unclaimed state allowed and no state in the writer's chain, still loses its uncommitted rows. So does a removed statement in such a restore.
An operator coordinator could detect the first case; it was not tried.

## Tests

`FlinkWriterStateTest`, and `FlinkStatementUpgradeTest` with savepoints that the unchanged 0.1.0 connector wrote.
