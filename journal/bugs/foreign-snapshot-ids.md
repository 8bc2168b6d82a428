# WRONG-14 and K12: the snapshot id of another table was accepted

## How it showed

An independent test of recovery dropped and created a table, and passed a `SnapshotId` of the first to the second. Scans, lookups and tags
gave the second table's rows, and a restore returned it to its own snapshot of that number.

## Cause

Only changelog positions were [checked](../recreated-tables.md).

## Fix

Python, the command line and the gateway apply the same check to scans, lookups, tags, pins and restores.

## Still open

- **Java.** These calls take a `long`, which does not name its table. Refusing every number up to `max_dropped_snapshot_id` would break
  `createTag(tag, describeTable().snapshotId())` on every restored table. Accepting the numbers that a handle has returned is wrong whenever the
  stored id equals the head. Neither was built. `Table.resolvePosition` checks a stored position.
  No change of the client alone can be right: in the test, the stored 1 and the 1 that the new table's writer has just returned are the same call.
  Either a new table's ids start after `max_dropped_snapshot_id`, which ends dense ids from 0 in the manifests and readers and does not cover renames
  or restored backups, or these calls take a `ChangelogPosition` and refuse a `long`, which breaks released programs on such tables.
- **Drops by d315750** that a coordinator snapshot covers left no record, so a number alone is accepted there. One with its table id is refused.

## Test

`python/tests/test_recreated_table.py`. `ClientSchemaTest.refusesTheSnapshotIdOfADroppedTable` is expected to fail.
