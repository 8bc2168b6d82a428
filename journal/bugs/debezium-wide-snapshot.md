# The Debezium snapshot of a wide table ended in OutOfMemoryError

An independent test of the import found this regression of the fix of [later reads](debezium-later-read.md) with 1,000 columns and 210,000 rows.

**Cause.** `SnapshotRows` kept 4 bytes a column for 200,000 reads, and an import has a heap of 1 GB.

**Fix.** It keeps at most 25 million values of reads, and as many of moved rows. **Cost.** With more than 125 columns, fewer reads are remembered.

**Test.** `SnapshotRowsTest.boundsTheReadsOfAWideTableByTheirValueCount` failed before the fix.
