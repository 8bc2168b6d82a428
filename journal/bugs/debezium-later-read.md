# A key change during a Debezium snapshot copied another row's value, or stopped the import

## How it showed

An independent test ran Debezium 3.7.1 with four writers that reused keys. Its reads were later than the events after them, both with `read.only=true` and with `snapshot.mode=always`.
A key change then copied the TOAST value of a later row of its old key, as d310476 does too. The first guard stopped whenever the new key had been read with another value,
also where d310476 ended with the right rows, such as after an update of the moved row.

## Cause

Neither the LSN nor the time of a read shows that it is later than a key change.

## Fix

`SnapshotRows` follows the values of the import's last 200,000 reads.

- The new key of a key change had no row before it, so a read of that key is later, and the row keeps the read's values. If it moves on before an event has replaced them, it takes its earlier values along.
  The import then stops unless another row takes the key that was read.
- If a read of the old key was later, a following event gives that key exactly the row that was read. The moved value is then ambiguous. Unless an event replaces it, the import stops
  after the next batch without a read, and names the key. The right value is in no event.

## Cost

An insert that exactly repeats a snapshot's row at a key that the row has left stops the import, although the rows are right. A whole snapshot that lacks the new key rules that out.
Each remembered read also holds 4 bytes a column.

## Still open

The wrong value is stored without an error if another import applied the read, or if rows exchanged their keys before it. The exchange gives the same events as one after the read.
An attempt to store hashes of the moved values in the position failed: a source position holds only 1,024 bytes, and the old row's value is gone once the read is applied.
`movesTheValueThatALaterReadHasReplaced` imports each event separately and is expected to fail.

An event for a row that a later snapshot never had stops the import. So can a key change onto a key that another import has read, if the table has had only incremental snapshots.

## Tests

In `DebeziumReplayTest`, these failed before the fix: `reportsAMovedValueThatALaterReadHasReplaced`, `completesAKeyChangeWhoseRowWasReadAfterAnUpdate`,
`completesAKeyChangeBetweenRowsThatWereReadAfterIt` and `movesARowThroughAKeyThatWasReadWithALaterRow`. Of 53 histories of `DebeziumHistory` with later reads, 7 stopped before the fix and none after it.
The tests' events are synthetic. The fix caused [a wrong value](debezium-pass-through.md) and [an OutOfMemoryError](debezium-wide-snapshot.md).
