# A repeated key change copied or lost a TOAST value

## How it showed

An independent test ran Debezium on PostgreSQL, moved a row from key 1 to 2, and inserted another row at key 1. Repeating those events
gave row 2 the text of row 1, with exit code 0. After the first fix, events of Debezium 3.7.1 on PostgreSQL 15 showed three more faults:

- Keys moved from 2 to 3 and from 1 to 2. A replay that ended between the two deleted row 2 for good.
- The replay of a key that was changed and changed back stopped, although d310476 completed it.
- An import that ended between the delete and the insert of a key change lost the row.

## Cause

A value that a key change has moved is in no later event. A repeated event that deletes or replaces its row destroys the only copy, and a
repeated key change reads a later row of its old key.

## Fix

Each commit of PostgreSQL's events stores the position of its last one. Once a key change has moved a value, no event up to that key change is applied again.

Skipping alone would drop changes silently after a restore, or if events come from several Kafka partitions. So tables without such a key change
still apply every event, and skipped events are compared with the table. When the input reaches the position, their net effect must equal the stored
rows. Otherwise the import stops and names `--reapply-events`. The same deferred check lets a replay pass an update of a row that a later event deletes.

A batch's last delete gets a snapshot of its own, and the next import reads the deleted row from that snapshot's changelog.

## Failed attempts

- Taking the values from the new key: a repeated swap of two keys looks like a second swap.
- Undoing the replay's delete in the table: a row that an interrupted replay had written stayed for good.
- Keeping the deleted row in memory until an event needed it: a kill lost it.

## Cost and limits

Commits of PostgreSQL's events are not pipelined, and a batch that ends with a delete takes two. We did not measure that. A skipped event costs a lookup.

Skipped events are counted on standard error, but a difference goes unreported if more than 500,000 other keys
differ at that moment, or if a restore has undone only a swap of rows that differ in nothing but TOAST values. For an input that ends early, see [late events](debezium-late-input.md).

d310476 stored no position. A replay of its key changes stops if the two keys have different values.

## Tests

`DebeziumReplayTest` interrupts and repeats seeded histories at every event, and compares the table with a model. 15 of its first 16 cases failed before
the fix. `ImportValuesTest` has the single cases, such as `replaysAKeyChangeThatWasReverted`.
