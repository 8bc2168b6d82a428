# OTHER-iceberg-tombstone: a deleted row's version keeps a table from Iceberg (open)

An independent test of the clients deleted a row at the greatest `timestamp[ms]` of a version column. Iceberg then refuses the table, also after the
compaction that the error advises.

## Cause

The tombstone keeps that version without a time limit. A file with a value outside the range of microseconds stores the whole column in milliseconds, which engines
would misread, so ignoring the tombstone in the check would give wrong values for the live rows. A fix must write such tombstones to files of their own. It was not attempted.

## Test, expected to fail

`test_reads_table_after_delete_at_greatest_timestamp` in `test_iceberg.py`.
