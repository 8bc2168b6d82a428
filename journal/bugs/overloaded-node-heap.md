# K16: an overloaded node ran out of heap

**Found by** earlier load tests: once on an overloaded node of a large cluster, and in the bulk load with 16 scans at `768m`, which ran out of heap or did not finish.

**Attempt.** After the fixes of [STOP-2](lookup-and-stream-memory.md) and [STOP-3](commit-memory.md), `benchmarks/memory_stress.py` ran once on three shared cores.
`bulk_load` at `768m` finished in 246 s with a peak of 560 MiB, and collections paused it for nearly half that time. `large_rows` at `1g` took 198 s and 770 MiB.

Four `768m` nodes on three cores also ran the load of [the K19 attempt](repair-stalls-while-node-is-down.md) for two minutes, with `BACKPRESSURE` and no exhausted heap.

**Still open.** The cause on the overloaded node is unknown. Unbounded lookups and files that waited for slow storage outside their budget would each explain it, and both are fixed,
but there is no heap dump. It did not recur, so there is no test that fails.
