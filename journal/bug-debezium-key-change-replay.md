# A repeated key change copied the TOAST value of another row

## How it showed

An independent test ran Debezium on PostgreSQL, moved a row from key 1 to 2, and inserted another row at key 1. Repeating those events
gave row 2 the text of row 1, with exit code 0.

## Cause

A key change took its unavailable values from whatever row had the old key. In a replay, that can be a later row.

## Fix

A repeated key change takes the values from the row of its new key, unless the same import has written the old key's row from complete
events. Without either, the import stops.

A row under the new key shows a replay, but that alone is not enough: a repeated swap of two keys through a third looks exactly like a second swap.
So a batch with such a key change stores the event's `sequence` as the position of the writer `debezium-key-changes`, as
`SERVER.DATABASE COMMIT_LSN:LSN` with 16 hexadecimal digits each.

An independent test of the first version showed that the replay's own delete destroyed the later row of the old key, which the next key change
needed. Undoing that delete in the table was wrong too, as a further test showed: an interrupted replay can have written the old key's row, which
then stayed for good. The row is now kept in memory, and returns only if a later event needs it or a key change is refused. A replay of a key that was changed and changed back still stops,
although d310476 completed it.

Skipping the events up to that position was not chosen. After a restore of the table to an earlier snapshot, it would drop changes silently.

Such a batch is not pipelined. A replay remembers at most 1,000,000 rewritten keys, and can stop beyond them. After a restore of the
table, or with a source whose LSNs start again, such a key change can also stop the import.

## Test

`ImportValuesTest.replaysAKeyChangeWhoseOldKeyHasAnotherRow`, `continuesAReplayThatStoppedBeforeAKeyChange` and `replaysASwapOfKeysOnlyWithTheEventsThatHaveItsValues`.
