# A snapshot made the Debezium import skip new events and erase arrays

## How it showed

An independent test of the connectors ran Debezium 3.7.1. During a read-only incremental snapshot, key changes erased TOAST arrays with exit code 0.
Since [event positions](debezium-key-change-replay.md) were recorded, the import also skipped a delete during such a snapshot and the first transaction after a new
snapshot, and refused a key change onto a row that a new snapshot had left.

## Cause

- An incremental snapshot's reads have the `sequence` of an adjacent event, and can separate the halves of a key change.
- Reads advanced the position, although later events can have the same or a lower LSN.
- A transaction without a previous commit in its `sequence` was ordered by time. A snapshot's time is the connector's clock.

## Fix

Only streamed events advance the position, and reads do not end a key change. After a read, the event at the position is applied again, since the read can be older.

Only LSNs make an event repeated. A time can only prove it new. If the LSNs do not decide, the event waits for the next one that they do order: a replay
passes the position before it has a later event. Without such an event, the table must equal the waiting ones, or the import stops.

After a snapshot from its first row, a key change takes its values from the old key even if the new key has a row, unless that row is among the import's last 200,000 reads. See [later reads](debezium-later-read.md).

## Limits

At most 10,000 events wait. A new first transaction with more events before the position stops the import and needs `--reapply-events`.

A read between the halves of a key change stores no position. By reading, if an import ends there and no later event has a later time, a replay takes that read
for one of a rebuilt source and applies the following events again, as d310476 did.

## Tests

The tests of `DebeziumReplayTest` that use `formatEvent`. Each failed before its fix.
