# OTHER-iceberg-tombstone: a deleted row's version kept a table from Iceberg

An independent test of the clients deleted a row at the greatest `timestamp[ms]` of a version column. Iceberg then refused the table, also after the
compaction that the error advised.

## Cause

The tombstone keeps that version without a time limit. A file with a value outside the range of microseconds stores the whole column in milliseconds, which engines
would misread, so ignoring the tombstone in the check would give wrong values for the live rows.

## Fix

The gateway serves such a file through `RescaledFile`: a chunk of that column in microseconds, then the stored bytes, then a footer that names the new chunk. Only a
live row outside the range now refuses the table, so no deleted one needs a compaction. Stored files are unchanged.

Files of their own for such tombstones would split a run at each of them. Encoding the whole file again would hold up to 32 MiB for each of 64 requests. The view
keeps only its footer in memory, and encodes a page when it is read.

## Cost

Each load reads that column of such files. Engines get it uncompressed, and the file has no page index.

## Tests

`test_reads_table_after_delete_at_greatest_timestamp` and `test_reads_rows_beside_deleted_timestamps_that_overflow` in `test_iceberg.py`.
