# Finding and reading the old row

## Problem

Every change needs its key's current row, from one of about 15 runs. The goal for the whole engine, rewrites
included, is about 2 µs a change.

`EngineBenchmark`, in the table module's test sources, runs the engine on one thread with shipments traffic and an
off-heap store, and excludes the store's writes. Its Javadoc lists the arguments. All figures are CPU time from single
runs on a 32-core AMD EPYC that other jobs kept at a load of 25 to 120, so differences under about 15% are noise.

## Options

`EngineBenchmark 3200000 16 80000 100 2048 0.2 0.8 32`, with all variants running side by side:

| Variant | Prepare, ns a change | With merges, GC and JIT | Lookups per CPU-second | Kept |
|---|---|---|---|---|
| Young runs decoded in memory; new rows gathered bucket by bucket | 2,402 | 3,302 | 534,000 | |
| The same, with the chunk reordered once, column by column | **1,933** | **2,853** | 491,000 | yes |
| Reordered, with no decoded runs: everything from cached Parquet pages | 2,354 | 3,400 | 259,000 | no |
| Reordered, with old rows fetched 1,024 keys at a time instead of 8,192 | 1,987 | 2,905 | 441,000 | no |
| Reordered, with a loop that touches each string before it is copied | 2,222 | 3,095 | 481,000 | no |

The last two were guesses that the gather lacked cache locality or overlapping misses. Neither helped.

**One hash index over the young runs, or a filter per run?** Each decoded slice has a filter of one 64-bit word per
probe, tested without a branch for a whole batch, and a hash table that gives the row. In the profiles, all probes of all
decoded slices take 2.4% of the engine's CPU with 5,000 changes per bucket and snapshot, and 2.7% with 156. That is about
0.1 µs, and the most that a shared index could save before paying for its own upkeep. It would also be mutable state to
roll back with each discarded attempt. It was not built.

**Cached unions of deletion vectors** were not built either. Computing them for each scan, during ingest, gave 12 to 18
million rows per CPU-second for 14 columns and 59 to 104 million for 2, against targets of 8 and 40.

**The cache of decoded slices is first in, first out.** A frequency-based cache can refuse a new entry, and the newest
run is the one that the next snapshot probes first. This is reasoning; the two were not compared.

## Where the time goes

`EngineBenchmark 32000000 16 80000 280 4096 0.02 0.8 32` (32 million rows in 16 buckets) costs 2.15 µs a change: prepare
1.79, merges 0.21, garbage collection and JIT 0.14. It writes 101 bytes of changelog, 49 of new rows, 56 of rewrites
and 2 of positions per change, in 5 objects a snapshot. The run is too short to include a rewrite of the oldest rows,
and its dead rows were still growing, at 22% of the live ones. Before the merge policy's rule for pending compactions
([merge-policy.md](merge-policy.md)) it cost 2.95 µs and rewrote 175 bytes. Batched lookups ranged from 180,000 to 380,000
per CPU-second in those two runs.

Shares of the engine's thread for that table, in a profile taken before the reordering and that rule:

| Stage | 16 buckets, 80,000 changes | 256 buckets, 40,000 changes |
|---|---|---|
| Gathering changelog rows from decoded batches | 26% | 23% |
| Compressing the changelog | 19% | 17% |
| Reading old rows from Parquet pages | 12% | 14% |
| Finding keys | 10% | 12% |
| Writing the new run | 9% | 10% |
| Merges | 18% | 16% |

The 256-bucket table, of 25.6 million rows, then cost 4.9 µs a change in all, and the 16-bucket one 4.0 µs.

## Young runs by file, and by row

With 256 buckets, an owner's snapshot read about 11 old rows from each of 900 decoded slices, and reaching their column
objects cost more than reading the values. The slices of one file now share one set of arrays (`ResidentFile`), which took
about 130 ns off a change. One filter for the whole file was a mistake: every thread then loaded all of it. Giving each slice
its own stretch of the filter and of the hash table took the search from 356 to 267 ns on `peer`.

A row-major copy of each decoded file (commit 126413e) reads 3 cache lines for a row instead of 19. Side by side, in ns a change:

| | Gathering old rows | Building the copy and index | Garbage collection | Sum |
|---|---|---|---|---|
| `peer`, columns only | 912 | 37 | 80 | 1,029 |
| `peer`, with the copy | 719 | 149 | 145 | 1,013 |
| `host`, columns only | 1,043 | 32 | 449 | 1,524 |
| `host`, with the copy | 862 | 147 | 585 | 1,594 |

A row is packed about twice and read less than once, so the gain is spent, and young runs take twice the memory. It was removed.

## What is left

- A decoded row costs about 19 cache misses, one or two per column.
- **A table larger than the page cache is slow.** One bucket of 12 million rows works in a heap of 1,200 MiB, merges of
  the whole bucket included. But with 600 MiB of caches, prepare took 9.0 µs a change and garbage collection and JIT
  8.7, against 3.1 and 2.2 with 2,500 MiB. The likely cause is that each cold row loads a block per column into the heap.
