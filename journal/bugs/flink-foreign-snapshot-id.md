# Flink scanned a new table at a dropped table's snapshot id (rest of WRONG-14)

An independent test of the connectors found it. Only `scan.mode=changes` checked an id without `scan.table-id`. Scans and lookups now do, as in Python and on the
command line. Cost: such a query needs the table id on a table that replaces another. The billing example gives it.

A later independent test saw a lookup join with `scan.mode=changes` accept such an id. That mode left the check to the enumerator, which a lookup does not have.
`scan.stop-snapshot-id` had no check at all. Both are now checked when the job is planned, at the same cost.

Tests: `refusesSnapshotIdThatADroppedTableIssued` and `refusesLookupOrStopAtSnapshotIdOfDroppedTable` in `FlinkStartSnapshotTest`.
