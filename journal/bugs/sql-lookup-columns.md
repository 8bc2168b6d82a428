# OTHER-8: a key lookup failed for columns that the query did not use (partly open)

An independent test of SQL selected two small columns for 500 keys of a table with 300 KB photos, and got `LIMIT_EXCEEDED`. The same rows by a range succeeded.

## Cause

A lookup returns whole rows, and SQL sent 512 keys at a time.

## Fix

A lookup now has as many keys as make 4 MiB at the table's row size, and is divided further if it still exceeds the limit.

The unused columns are still read. The attempt ran a lookup of only some columns as a scan with a filter on the key. That passed the test, but the same
promise says that such a query scans nothing, so it was not kept. What is left to try is a projection in `TableHandle.lookUpRows`, the owners' lookup protocol and row files.

## Test

`SqlMemoryTest.looksUpKeysWhoseRowsExceedTheLimitOfOneLookup`. `SqlPushdownTest.looksUpOnlyTheUsedColumns` is expected to fail.
