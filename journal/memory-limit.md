# Staying within a memory limit

**Problem.** A node must stay within `--memory`, 2 GiB included, whatever its clients do. Each part had a budget, but nothing had
tested their sum.

**Method.** `benchmarks/memory_stress.py` against one node with all roles and `--memory 2g`, on a machine with a load average of 60
to 160 from other work, which starves the concurrent collector. Each cell is one run, and gives the peak resident memory.

The 1 GB commits and the 1,000 tables were run before the last changes to scan admission. Between the columns, 96 MiB of the limit also
moved from the heap to SQL.

| Scenario | Before | After |
|---|---|---|
| Bulk load, then a full compaction and 16 scans | 1,886 MiB, 169 full collections | 1,501 MiB, 89 full collections |
| Two 1 GB commits | 1,471 MiB | 1,298 MiB |
| Rows of 16 MiB | 2,170 MiB in one run; out of heap in one with 8 MiB regions | 1,423 MiB, 99 full collections |
| 300 stalled scans | Out of heap | 1,341 MiB |
| 1,000 tables | 1,942 MiB | 1,591 MiB |

**Findings.**

- glibc raises its `mmap` threshold up to 32 MiB and keeps freed buffers in each arena. The launcher now fixes the threshold at 4 MiB and
  allows 4 arenas. The bulk load's peak fell by 430 MiB in the run that added this and the governor; neither was measured alone.
- A row of 16 MiB defeats every budget that counts batches, and the gateway counted only a scan's direct memory, not its 4 read-aheads.
  A budget for each would have to assume the worst row everywhere. `HeapGovernor` instead admits large reads and new scans by the real
  size of the old generation, plus what it granted recently.
- A grant of 250 ms was too short for a scan, whose background tasks allocate later: a 1 GiB node still ran out of heap.
  With 2 s it thrashed, because a scan's memory rises and falls and new scans were admitted at its lowest. Open scans now also have a fixed third of the heap.
- Eight scans of 16 MiB rows were refused halfway and retried without end: 54 GB were sent for a table of 1.3 GB. Charging a scan for its
  rows' size ended that.
- Shrinking the caches after every full collection, or whenever the old generation is 85% full, was written and dropped: most of the
  old generation is garbage then. Only live data above 60% shrinks them. Growing back by 5% in 10 s left the cache small for minutes after a bulk load.
- Off-heap pages were not built. The full collections of ordinary traffic came from cache churn, which admission by file removed
  ([cold-reads.md](cold-reads.md)).

**Not solved.** A bulk load or a full compaction on a heap of about 1 GiB still causes one or two full collections a second, of 100 to
200 ms each: a merge's pending rows outlive the small young generation. Regions of 8 or 16 MiB changed little (145 and 148 against 169).
`G1NewSizePercent=20` gave 76 and 84 against 136 at `2g`, but 354 against 247 at `1280m`, so it is not set.

At `1g` the bulk load passes, with a peak of 789 MiB. At `768m`, with a heap of 260 MiB, the 1 GB commits pass. The bulk load ran out of heap
there; with smaller files, caches and read-ahead it survived but did not finish in 200 s, and it was not run again with the scans' fixed share.
