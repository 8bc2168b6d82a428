# OTHER-9: a small node could not scan or compact the large rows that it had accepted

**Found by** an independent stress test: 8 of 8 scans of 12 rows of 33 MB failed on an idle `768m` node.

**Cause.** A scan read four buckets at a time whatever their rows, and its own grant counted against those reads. The fixed reserve of 112 MiB left
no room for a second row, and the caches did not yield. A merge and `verify` held a row and its page for each run.

**Fix.** A scan reads as many buckets as fit into the scans' share. A request without room shrinks the caches, and one without competitors can use part of the reserve.
`SliceReader` reads only the keys of a slice of large rows, and a row when it is copied.

**Cost.** One slice of very large rows makes a scan of its table read fewer buckets at a time.

**Tests.** `test_scans_compacts_and_verifies_rows_near_the_size_limit` and `test_merges_runs_that_each_start_with_a_large_row` in `test_memory_limits.py`.
