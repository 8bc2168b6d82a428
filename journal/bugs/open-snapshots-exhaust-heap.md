# STOP-27: scans or a query of many snapshots ended a gateway

**Found by** independent testing of 0.2.0. 200 scans of one snapshot each, or one `UNION ALL` over them, ended a `2g` node. A snapshot of that table of 4,096 buckets takes 20 MB.

**Cause.** A decoded snapshot left the metadata budget with its eviction, although its reader still held it. A query held every snapshot that it named until its end.

**Fix.** Every reader takes its snapshot through `HeldSnapshots`, which reserves before an earlier snapshot is loaded, corrects the size afterwards, and lets readers of one snapshot share one copy.
A query keeps only a pin, the definition and the row count of an earlier snapshot, and a `DistributedScan` only the versions of its buckets. Owners count the bucket states of their cursors.

**Not chosen.** Counting every snapshot whole would refuse the seventh of the concurrent queries on consecutive heads of such a table, which share nearly all runs; so each counts by its difference from the previous one.
One budget for snapshots and read-ahead would let scans fill it with snapshots and then all time out. Readers that hold nothing and go through the cache would load a snapshot again for each bucket.

**Cost.** About six unrelated snapshots of 20 MB are open at once at `2g`; further readers wait 3 s and get `BACKPRESSURE`. A query loads an earlier snapshot up to three times: to bind, to start and on the owner.
The reproducer's query no longer ends the node, but it did not finish within its 150 s on four shared cores: it scans 200 times 80,000 slices. The same query over 80 snapshots finishes in 68 s.

**Tests.** `test_heap_budgets.py::test_queries_and_scans_many_snapshots`, `HeldSnapshotsTest`.
