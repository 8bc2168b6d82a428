# WRONG-14: a stream from a time before a backup restore

**Found by** an independent test of recovery. After a drop and a restore, a stream from an earlier time gave inserts of all rows, and lacked a delete.

**Cause.** Any time before a table's creation was position 0.

**Fix.** It is `SNAPSHOT_EXPIRED` if another table can have issued positions under the name (`maxDroppedSnapshotId > 0`), the condition on which
bare snapshot ids are refused.

**Cost.** "The last hour" of a table that was recreated within that hour must be read from position 0.

**Test.** `CommitTimeScenarioTest.refusesATimeBeforeTheRestoreOfABackup`.
