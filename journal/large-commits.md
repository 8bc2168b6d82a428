# Large commits

## Problem

A commit was prepared inside its snapshot, so a 1 GB commit held the table for its whole prepare. With 200,000 changes a
second from 16 other writers, their commit p99 was 4.3 to 8.2 s. The target is 2 s.

## Options

Only the last was built. The other figures are estimates.

| Option | Why not |
|---|---|
| Hold back only the small commits that share keys or buckets with it | Small commits cross all buckets, and a commit that rewrites a table shares keys with every one of them |
| Write the data early, and the changelog when it is sequenced | The changelog is most of the work: 7 million old rows to gather, and about 2.4 GB to write for three replicas, 5 s on this disk |
| Publish the data, and derive the changelog later from the previous snapshot | A lagging consumer would then keep data files, and a snapshot would exist without its changelog |
| Find the changed keys by reading the changelog since the base | It misses rows that compaction moved, so positions would need a second mechanism or frozen compaction |
| Probe every key again in the last round | Proportional to the commit: 7 million keys times 10 or more new runs, seconds of CPU |
| Compare the slices of the two bases (chosen) | |

A key is resolved again if it occurs in a slice that was added, or if its old row was in one that was removed. That one
rule covers updates, deletes, inserts and compaction, and costs the size of the smaller slice of each pair. Its price is
that a row that only moved gets its changelog rows written twice.

Stale changelog rows cannot be removed without rewriting every file, since changed keys are spread evenly. They stay, and
the manifest lists them in a position list, which reuses that format and its garbage collection. The snapshot id is not
known early either. A gateway therefore re-encodes each batch as it enters the shared cache; after that, nothing
differs from an ordinary file. A delete always writes a tombstone, so that the data files never depend on the base.

The owner keeps bitmaps only: for each old slice the matched key indexes and rows, whose n-th elements correspond. Rows
to resolve again are read back from the commit's own data files. That state is a cache, so failover needs no new path.

The threshold does not grow with the owners, because one gateway must send the whole commit. It is not lower, because
large commits are published one at a time while ordinary ones share snapshots.

## Measurements

`bench --profile shapes --shapes large_commit --rate 200000 --warmup 12 --memory 4g`: 4 nodes, 3 replicas and the driver
on 8 cores that other builds also used (load average 43 to 133 on 32 cores). Old and new alternated.

| | Small commits' p99, s | Their longest gap, s | The large commit, with its generation, s |
|---|---|---|---|
| Inside its snapshot | 4.26, 8.23, 4.26 | 3.9, 7.1, 4.3 | 18.7, 33.0, 14.7 |
| In rounds | 2.03, 1.05, 1.51 | 2.2, 0.7, 1.4 | 30.5, 13.1, 21.1 |

The 2.03 s was at a load average of 133. Other runs of the new code: at 100,000 changes a second, 3.2 s on heaps that were
not pre-touched and 0.71 s on pre-touched ones; at 200,000, 1.07 s, with rounds of 4,084, 1,441, 846, 374 and 572 ms.

The worst run had a p99 of 20.8 s at a load average of 148, on a cluster that held a second table. Ordinary snapshots took 2.5 s
each, and the rounds took 20.0, 7.3, 10.5, 3.2, 2.7 and 2.1 s. The early rounds run at normal priority, so they need spare CPU.
The same sequence at a load average of about 50 gave a p99 of 0.84 s.

Through stock pyarrow Flight, with 8 synchronous writers beside it, the commit took 9.9 and 13.0 s, and their p99 was 1.22 and 0.60 s.

## Tests

Both halves of the rule were removed in turn. Without "old row in a removed slice" the simulation failed at seed 15, and
without "occurs in an added slice" on 14 of 30 seeds.

## Several at a time

Simulation seed 48 missed the goodput check. With chunks of 64 bytes, most of its commits are large, and those of 500 bytes queued behind ones of 15 KB that took 3 s each.
At real sizes, a commit of 128 MiB waited in the same way for one of 2 GiB.

| Option | Seeds that miss the check, with chunks forced to 64 bytes |
|---|---|
| One large commit at a time | 1 of 90 (seed 1087) |
| One more early chunk in flight, to hide its fetch and sync | 1 of 90 (seed 1087). Seed 48 passed, but only through another schedule |
| **One large commit of each size class, bounded by the powers of four** | 0 of 150, which include those 90 |

The counts are too small to prove a rate, so `CommitDelayScenarioTest` holds one commit's write and requires the other's publication.
No new protocol was needed: a preparation already follows whatever other commits publish. Without classes, equal bulk loads would resolve each other's keys again.
