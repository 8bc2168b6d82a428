# K23: metadata over its budget makes commits slow

**Found by** the measurements in [idle-tables.md](../idle-tables.md): with 40 tables of 4,096 buckets and 40 writers at `2g`, a commit took up to 39 s.

**Cause.** Each commit decodes its table's evicted head again, up to 80,000 runs, and such rounds run in turn.

**Reproduced** twice with `many_tables.py ENDPOINT buckets 40 40` on three shared cores. The slowest commits took 29 and 36 s with their retries.
Single attempts got `BACKPRESSURE` after 5 to 10 s. Collections paused the node for 158 s of the first run. All row counts were right.

**A second defect** showed beside that load. A table of 4 buckets reached 32 runs and got `BACKPRESSURE`, in 2 of 2 probes. The large tables always
had pending merges, so they kept the whole `PendingMergeBudget`, and the small one could plan none.

**Its fix.** Tables with at most 4,096 runs on the node have a further quarter of that budget. An exemption without a bound would let thousands of small tables fill the heap.
In the same two probes, all 172 commits of the small table then succeeded, the slowest in 1.7 s.
The test is `PendingMergeBudgetTest.admitsABoundedNumberOfSmallTablesWhileLargeOnesExceedTheBudget`.

**Still open.** The large tables stay slow; a fix needs heads that load by bucket. That has no test: the effect is CPU and collection time over minutes of load,
which the simulation does not model.
