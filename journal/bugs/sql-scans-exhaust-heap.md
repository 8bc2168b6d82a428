# STOP-2: the scans of one query exhausted the heap

An independent test of SQL sent a `UNION ALL` of 100 samples with `LIMIT 5`. The gateway's node exited with `OutOfMemoryError`, and the client's retry
ended a second node.

## Cause

DuckDB keeps a scan that `LIMIT` has ended until the query ends. Each held up to 24 MiB of read-ahead and the rest of its cursors' batches, and
nothing bounded the sum. We took no heap dump; the fix, which frees exactly these, ends the crash.

## Fix

- The SQL process reports each cursor that DuckDB releases. A scan without cursors discards its queued results. It can continue, since a request to an owner names its position.
- Only one scan more than a query has threads may read ahead or keep a partial batch. Any other requests one result at a time and passes it on whole.

Counting the bytes and refusing the query was the simpler option, but the query has a right answer that needs little memory.

A scan past that count reads from one owner at a time, and reopens its files for each result.

## Tests

`SqlMemoryTest.releasesScansThatLimitEnds`, `OwnerScanScenarioTest.readsDiscardedResultsAgain`.
