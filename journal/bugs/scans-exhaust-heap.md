# STOP-23: fifteen scans of an ordinary table ended every node

**Found by** independent testing of 0.2.0. Fifteen scans of 487 MB in 20 double columns ended a `2g` node within 10 s, and then the nodes that the clients failed over to.

**Cause.** A scan has a `RowReader` for each column, and each read 2 MiB ahead, so it held the whole file of each of its four buckets. Admission counted 2 MiB a bucket.
Each of those readers also kept an array with an element for every block of the file.

**Fix.** The readers of a slice share one read-ahead, divided so that all columns reach the same row. `ReaderMemory` estimates a bucket's peak: pages by column, read-ahead, batch, deleted positions.
The scan reserves that in a `MemoryBudget` at its entry. It waits for one bucket's memory and takes up to three more only from the first third of the budget, so a lone scan is as parallel as before, and many scans all start.
The cursors of SQL scans reserve the same estimate instead of a constant 4 MiB. A batch of null structs counts its Arrow size (`RowSizes`).

**Not chosen.** A fixed share for each scan would make a lone scan read one bucket at a time.

**Cost.** Reads of a wide table are smaller and more numerous. Waiting scans are served in order of arrival, and no longer by polling.

**Tests.** `ScanMemoryTest`, `MemoryBudgetTest`. A first test with 30 scans on a real `768m` node also passed on 0.2.0, whose check of the real heap refused enough of them, and was dropped.
The reproducer's 15 scans all finish, in 8 s on four cores.
