# Retractions, watermarks and refused restores in Flink

## Problem

The sink dropped every `-U`. It declared an upsert mode, and we assumed that Flink then sends no before-image that matters.
Flink 2.3 falls back to before-images when a filter tests a column outside the key, or the table's key has more columns than the
query's, and expects a delete for each. So `WHERE weight > 1.5` kept rows that had left it.

## What a before-image becomes

Only the last option was built. The others were rejected by a counterexample.

| Option | Counterexample |
|---|---|
| A delete | Under `partial_update`, each update erases other writers' columns. Under `version`, the delete at 5 beats the `+U` at 5 |
| A delete unless a `+U` follows | A row that leaves a filter and returns at the same version is lost. Outer joins send updates as `-D`, `+I`. A row that leaves still erases other writers' columns |
| Read the stored row, and write the difference | Races with other writers, and no write can lower a version |
| Write verbatim, as a restore does | Overwrites a newer version of another writer |
| **A new operation `R`, which undoes an upsert** | None found. The sink stays stateless, and needs no pairing across batches or checkpoints |

`R` is a mode of the commit, so batches keep one bit per row, and a commit cannot mix it with `D`. Spill files still keep two rows
of a key: an operation of the highest version applies whenever any does, so that retraction and the last upsert have the effect of
the whole sequence. The table's property test checks this against a model that applies rows one at a time.

To lower a version, the sink needs the before-image, which Flink drops for an upsert sink. A retract sink gets it, but then Flink
no longer checks that the query's key is the table's. Flink asks for the mode twice, and offers `UPDATE_BEFORE` only in the
first call, so answering in kind gives both. A test fails if that changes.

`ON CONFLICT` puts a materializer before the sink, which forwards the last row of a key and swallows the retraction of any other.
We first planned keyed state of the last written version for it. With it, the last row wins instead of the highest version; without it,
a retracted row stays. Neither equals the batch result, so a table with a version column refuses the clause.

## Changelogs that Flink derives wrongly

More query shapes in the generated test found two errors upstream of the sink.

- For `JOIN ... ON a.id = b.id AND b.total > a.amount`, Flink drops before-images, so a row that an update removes from the join
  stays. Inner lookup joins and table functions are planned the same way. Requesting before-images always would fix these, but doubles
  the rows of a plain copy, changes its plan and so its savepoints, and puts `ChangelogNormalize` behind an upsert stream, which drops
  deletes of rows that were loaded before the job. So the sink refuses such a join unless `sink.before-images` is set.
- A Top-N that outputs its rank, or has an offset, emits changes by rank, while the planner takes the input's key for an upsert key.
  Before-images would not help, as a row's new rank can precede the retraction of its old one. The sink refuses it.

The sink finds both in the descriptions of the upstream operators, since it gets no logical plan. The join check needs the planner's
call for the changelog mode, which a compiled plan does not repeat.

## Watermarks

Flink put a watermark operator after the source, which saw the scan's rows in key order and soon reached the highest time.
The reader now runs the table's generator itself, and emits only after its scans and between snapshots. A large commit is in key
order too. Handing the strategy to Flink's source operator would support alignment, but the generator then has no way to ask the
reader whether it is scanning. Filters stay in Flink for such a table, or a window would close only at the next matching row.

## A refusal that Flink ignored

The enumerator's state always had the table id, and `restoreEnumerator` threw when it differed. That had no test. The new test
showed that during a job's submission Flink logs the exception and runs the job. The error is now thrown from `start`. The same
held for any error there, such as an unreachable cluster.

A column that is dropped and added again has null before-images for rows that the state has counted with values. The state now has
the field ids of the columns that it was built from.

## Upsert streams

An upsert stream deleted key 1 of a table that had it before the job, and sent key 3 at version 7 and then 4.

| Table | Deletes | Filter | Key 1 | Cause |
|---|---|---|---|---|
| `last_write` | Whole rows | No | Deleted | |
| `last_write` | Keys | No | Stayed | The sink passed on `keyOnlyDeletes` of the requested mode, which the planner never sets |
| `last_write` | Either | Yes | Stayed | `ChangelogNormalize` |
| `version` | Either | Either | Stayed, and key 3 fell to 4 | `ChangelogNormalize` |

The sink now accepts key-only deletes if its other columns are nullable. Elsewhere Flink drops the delete before the sink. That is harmless for
a table that starts empty, so only a job without state fails, and only if the table has rows. The planner cannot refuse it, since a
restore after a failover plans the job again. With a version column the stream has two readings, events or a relation, and the hint chooses.

We had assumed that an inner `UNNEST` gets the join's refusal. Flink derives no key for it, so it requires `ON CONFLICT` and sends
before-images, and the result is right.
