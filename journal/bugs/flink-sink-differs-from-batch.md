# WRONG-2 and K11: a Flink sink table differs from the batch result

## Symptom

An independent test of the connectors found it. A `LEFT JOIN` on the key lost rows, and `IN`, `EXCEPT`, a left lookup join, multi-joins,
`not-null-enforcer=DROP` and several forms of Top-N kept stale ones. A Top-N with its rank in the key was wrongly refused.
K11, that a compiled plan escaped the join check, was known from flink-retractions.md.

## Cause

The sink took upserts, for which Flink drops before-images even where an operator needs them, and it listed the unsafe plans as
patterns. The list was incomplete, stopped at the first aggregate or materializer, and knew the rank only by its generated name.
`GeneratedQuery` filtered the right side of each join, which made Flink keep the before-images.

## Fix

The sink requests before-images. Two checks then walk the whole plan, and both refuse an operator that they do not know.

- `UpsertCheck` finds where updates lack before-images, and allows only a list of operators behind that point. It reads the plan and
  not the hint, so it also judges a plan that an earlier release compiled. An aggregate's description does not say whether it emits
  before-images, so `SerializedFields` reads that from Flink's runtime object.
- `TopNCheck` follows the sink's key down to each Top-N of retracting input. Flink's source shows two errors there. With the rank, a row
  appears at its new rank before it leaves the old one. With an offset and no rank, the operator sets the row kind of rows in its state,
  which then no longer equal their retractions; that is wrong behind an aggregate too. The other Top-N operators retract first.

Requiring a hint in every compiled plan was rejected: Flink does not tell the sink whether such a plan has updates, so insert-only
plans would have been refused. The first version of the key tracing missed a cast of a cast, and refused `CAST(rank AS INT)` into a
`BIGINT` key.

The first version also gave a plain copy of an upsert stream a `ChangelogNormalize`. An independent test of the fix showed that it
silently dropped deletes after a state TTL or a backfill. `UpsertCopy` now removes that operator from a copy, and other queries that
would gain it need the hint. `FlinkUpsertStreamTest` covers both.

## Cost

Each update is two rows. A plan that had `DropUpdateBefore` loses that operator,
so the state of such a job restores only with `sink.before-images=false`.

## Upsert sources of other connectors

A plan does not show whether a source emits before-images, so a plan that an earlier release compiled was accepted if upserts came directly from one.
The source's lineage has its table, though. `UpsertSources` creates the source again from it and asks for its changelog mode.

That first failed for a table that needs its catalog's factory, which is now taken from the lineage too: `refusesCompiledJoinOfUpsertSourceThatNeedsItsCatalog`.

Hints were never a gap. A compiled plan stores a permanent table with its hint's options, and omits the hint of a temporary one. The expected failure for hints used
a temporary table, so it failed because Flink could not load the plan. With a permanent table, `refusesCompiledJoinOfUpsertSourceThatNeedsAHint` passes, also without this fix.

## Tests

`FlinkGeneratedQueryTest.writesBatchResultOfEachJoinAndRank` and `FlinkPlanCheckTest`.
