# The engine's CPU, a third pass

## Problem

Beside 0.1.0, `peer` was at 1.19 times the changes per CPU-second: 387,000, 385,000 and 353,000 against 323,000, 348,000 and 280,000, in runs of 15 s. It needs about 1.5.
`rehearsal` was at 1.67 and `host` without analysts at 1.3, and both need 2. **All three are still missed.** This pass gains about 2% on a `peer` node, and a quarter of its written bytes.

## Method

Four cores of a 32-core AMD EPYC virtual machine with a load average of 35 to 170. One build of Node gave 301,000 and 466,000 within minutes, so versions ran at the same time.
Profiles are from async-profiler's `ctimer`. `host` was not profiled.

| Name | Command |
|---|---|
| Node | `bench --profile peer --rows 8000000 --memory 6g --warmup 25 --duration 20`; its profile has 16 million rows and 9g |
| Cluster | `bench --profile rehearsal --nodes 3 --rows 7500000 --rate 18750 --buckets 48 --writers 12 --readers 12 --warmup 70 --duration 40` |
| Owner | `bench --profile rehearsal --nodes 1 --replicas 1 --rows 2500000 --rate 6250 --buckets 16 --writers 4 --readers 8` |
| Engine | `EngineBenchmark 4000000 16 80000 120 2200 0.08 0.8 32` |

## Profile and roofline

One profile each, before the changes. Node took 2,150 ns a change. The floors are those of [write-path-stages.md](write-path-stages.md).

| Stage | Node, % | ns | Floor, ns | Cluster, % |
|---|---|---|---|---|
| JIT compiler | 11.4 | 245 | 0 | 29.2 |
| Flight threads: sockets, decoding, hashing, delivery | 11.1 | 240 | 190 | 9.3 |
| Old rows from Parquet pages | 10.2 | 220 | 80 | 2.0 |
| Store objects | About 8 | 170 | 110 | 6.3 |
| Gather rows | 6.8 | 145 | 180 | 2.2 |
| Sort, with dictionary codes | 6.6 | 140 | 70 | 0.7 |
| Pack the changelog | About 6 | 130 | 340, for zstd | 1.8 |
| Merges | About 6 | 130 | 200 | 3.4 |
| Key search | 4.4 | 95 | 110 | 2.0 |
| Select and write the new run | 4.3 | 90 | 130 | Under 1 |
| Garbage collection | 2.7 | 60 | 40 | 0.4 |
| Transport threads | 0 | | | 12.5 |

Several stages are at or below their estimated floors, and no method of the engine has over 3.1%. The gathers take about 13 ns for a missed cache line, where a bare loop takes 7 to 13.
Allocating, filling and dropping an array takes about 0.09 ns a byte, with any size of the young generation, so the engine's 1,500 bytes a change cost at most 135 ns.
In Cluster the whole engine has a sixth of the samples, so no change to it can give the missing fifth.

## Attempts

| Change | Its own result |
|---|---|
| A chunk of up to 16 MiB is divided into several [unflushed files](unflushed-files.md) of whole buckets | Node writes 141 instead of 171 and 177 bytes a change, with 18 instead of 13 syncs a snapshot. It saves 3% of the samples in the Parquet writer and in writes, but **the commit class took the same CPU** (144 for 148, and 134 for 134 ms a snapshot): batches are smaller, and objects more. An owner of `host` or `rehearsal` already had one unflushed file |
| The packer stores 8 or 2 values at a time, and keeps its arrays | The same bytes. Eleven typical columns take 46 ns a row, for 62 and 74. Engine allocates 1,363 for 1,481 bytes a change |
| A column of codes sums its lengths once, by blocks | 81 for 142 of Engine's 9,700 samples |
| The first probe of a dictionary has no call | 173 for 187 samples; within the noise |
| Deltas are summed in pairs | No measurable gain |

| All changes together | Before | After |
|---|---|---|
| Engine, prepare, ns a change | 1,084; 948; 989 | 1,043; 812; 915 |
| The same with 60 snapshots, in turn | 1,066; 903; 1,032 | 854; 899; 904 |
| Node, changes per CPU-second | 343,842; 417,597; 416,190 | 363,488; 426,934; 412,547 |
| Node, commit class, ms a snapshot | 129; 120; 116 | 125; 111; 113 |
| Node, written bytes a change | 179; 169; 174 | 138; 127; 127 |

Four runs of Node beside 0.1.0 saturated the cores, so that both delivered seconds late. They gave 1.04 to 1.17 times, and do not replace the ratio above.

## Failed attempts and wrong guesses

- The first rule for unflushed files allowed 32 MiB of rows, whatever the cache. Files were then converted in merges and by the preloader, apparently those of the bulk load after
  their eviction. A chunk now takes at most a 32nd of the resident files' budget.
- Counting repeated values in a `long`, so that the loop could be vectorized, changed nothing.
- `UseFastStosb`, and allocation without prefetching, did not make allocation cheaper.
- A first profile gave 4% to computing the anchors of pages. Without `-XX:+DebugNonSafepoints`, the cache misses of the caller are attributed to the nearest loop.

Compiler options, on Owner. Each row has the runs of two rounds, which compare within a column only.

| Option | C2, CPU-seconds in 140 s | Changes per CPU-second, from 90 s |
|---|---|---|
| Defaults | 25.1; 25.4 | 25,952; 24,731 |
| `InlineSmallCode=400` | 21.3; 19.8 | 27,545; 23,233 |
| No inlining at cold call sites (`MinInlineFrequencyRatio=0.1`, `InlineFrequencyRatio=0.5`) | 24.2; not run | 26,554; not run |
| No type speculation or merged allocations, AVX2, 10 rounds of loop optimizations | 24.9; not run | 27,719; not run |
| AVX2 | Not run; 26.1 | Not run; 24,138 |
| `InlineSmallCode=400`, no cold inlining, type speculation or merged allocations | Not run; 19.3 | Not run; 26,019 |

Only `InlineSmallCode=400` compiles less. It made Engine's scans 3 to 20% slower in all three runs, as [earlier](compilation-policy.md#small-compilations-slow-down-scans), so the defaults stay.

## The division into several unflushed files is reverted

It is in c458a7a7. It saved no CPU time on one node. In [a quarter of `peak`](dunmore-runs.md), overloaded owners took it for every round, and lookups and scans then converted the files that merges had released:
2.5% of the cluster's CPU time and 9.3% of its slowest owner's, against 0.3 to 0.4% in an overloaded run without it. The two runs had different sizes and hosts, and the reverted build has not run there.
Concurrent readers each convert the same file, which a single load for each file would avoid.
