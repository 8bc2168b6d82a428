# Flink scanned a new table at a dropped table's snapshot id (rest of WRONG-14)

An independent test of the connectors found it. Only `scan.mode=changes` checked an id without `scan.table-id`. Scans and lookups now do, as in Python and on the
command line. Cost: such a query needs the table id on a table that replaces another. The billing example gives it.

Test: `FlinkStartSnapshotTest.refusesSnapshotIdThatADroppedTableIssued`.
