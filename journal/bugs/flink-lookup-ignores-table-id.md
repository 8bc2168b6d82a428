# WRONG-14: a Flink lookup ignores scan.table-id

## Symptom

An independent test of the connectors found it. A lookup at a snapshot of a dropped table returned its successor's row.

## Cause

Only the enumerator checked the option, and only together with `scan.snapshot-id`.

## Fix

The source checks it when the planner creates it, for every kind of read.

## Test

`FlinkStartSnapshotTest.refusesLookupInSnapshotOfAnotherTable`.
