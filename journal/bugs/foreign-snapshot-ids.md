# WRONG-14 and K12: the snapshot id of another table was accepted

## How it showed

An independent test of recovery dropped and created a table, and passed a `SnapshotId` of the first to the second. Scans, lookups and tags
gave the second table's rows, and a restore returned it to its own snapshot of that number.

## Cause

Only changelog positions were [checked](../recreated-tables.md).

## Fix

Python, the command line and the gateway apply the same check to scans, lookups, tags, pins and restores.

## Java

These calls took a `long`, which does not name its table. The stored 1 of a dropped table and the 1 that the new table's writer has just returned are the same call.

| Option | Result |
|---|---|
| Accept the numbers that a handle has returned | Wrong whenever the stored id equals one of them, as in the test. Not built |
| Start a new table's ids after `max_dropped_snapshot_id` | Ends dense ids from 0 in manifests and readers, and covers neither renames nor restored backups. Not built |
| Remove the `long` overloads | Right, but no program that names a snapshot compiles, although the call is safe on every table whose name was never reused |
| Add `ChangelogPosition` overloads, and check a `long` as the other interfaces do | Chosen. Only programs that pass a number to a recreated, swapped or restored table break, with an error that names the remedy |

The risk of the choice is a caller of ours that keeps the `long`: it would work in most tests and fail on a restored table. `ArchitectureTest` forbids those calls.

## Still open

- **Drops by d315750** that a coordinator snapshot covers left no record, so a number alone is accepted there. One with its table id is refused.

## Test

`python/tests/test_recreated_table.py` and `RecreatedTableTest`.
