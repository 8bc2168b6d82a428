# The Debezium import dropped late events and refused partial redeliveries

## How it showed

Independent tests of the import found two regressions of the [recorded positions](debezium-key-change-replay.md), after a key change with a TOAST value:

- An input that ended before the position was skipped with exit code 0, although the table lacked its events.
- An input that ended inside a redelivery of its own events exited with 1, although the rows were right.

A review found a third fault: if the delete of a key change was delivered twice in one batch, the import lost the deleted row and stopped.

## Cause

An LSN does not tell a repeated event from a late one. The import guessed from whether the input had reached the position.

## Fix

An event is now applied, known to be in the table, or reported.

- Only events up to the last key change that moved a value can destroy that value. The position (version 2) records it, and later events are applied again.
  A snapshot also moves that bound, since its LSN does not order its rows.
- The import remembers its last 200,000 events. One that it has applied, or has compared with the table, is skipped without a check.
- Any other skipped event that differs from the table at the end of the input stops the import. So does a skipped truncate, unless the input reaches the position.
- A repeated event starts a new batch, and does not replace the row that the first delivery of a delete has saved.

## Failed attempts

- Not checking an unfinished replay dropped a late event at the end of an input.
- Storing the IDs of applied events in the position: a source position holds only 1,024 bytes, which is a few dozen events.
  That attempt also stored hashes of moved values, grew into a redesign, and never passed the tests.

## Cost

A replay of an earlier import's events that ends before the last key change can exit with 1, which d310476 did not. It is the same input as a late one.
The table is unchanged, and the replay can continue. The remembered events take an estimated 30 MB.

## Tests

In `DebeziumReplayTest`, these failed before the fix: `appliesALateInputAfterAKeyChange`, `appliesALateEventAfterAKeyChange`, `refusesToSkipALateInputBeforeAKeyChange`,
`refusesToSkipALateTruncate`, `acceptsAnInputThatEndsInsideARedelivery`, `equalsTheSourceWhereverARedeliveryEnds` and `completesAKeyChangeThatARedeliverySplits`.

Three tests required exit code 0 for skipped events that the table could lack, and now expect or allow the error: `readsAPositionOfVersion1`,
`equalsTheSourceAfterInterruptedReplaysFromEveryEvent` and `ImportValuesTest.continuesAReplayThatStoppedBeforeAKeyChange`.
