# STOP-29: a commit or a scan of wide null structs ended nodes

**Found by** independent testing of 0.2.0, with 16 null structs of 250 fields. A commit of 32 MB ended a `2g` node, and so did a scan of smaller commits.

**Cause.** A null struct takes 4 bytes in a row, but each batch of a changelog file has buffers for all its fields: 3.2 KB a row. The chunk's budget and the size limit of an unflushed file counted the 4 bytes.

**Fix.** `RowSizes` is the one estimate of what struct fields take in Arrow's layout. It limits the keys of a step, the size of an unflushed file, and the batches of scans.
A changelog file that outgrows the estimate of its rows is ended and stored before the next step. The large unflushed files that 0.2.0 wrote are read by batch and converted one at a time.

**Not chosen.** Omitting the buffers of a null column would also make the files small, but needs a new version of the changelog format, which clients read.

**Cost.** Such a table has more changelog files, and its changelog is still large and slow to write: the commit of 450,000 rows takes 42 s. Tables without structs are not affected.

**Test.** `test_heap_budgets.py::test_commits_and_scans_wide_null_structs`.
