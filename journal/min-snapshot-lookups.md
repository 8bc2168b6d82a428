# Lookups with a minimum snapshot

## Problem

Every lookup of the latest snapshot reads the head from the coordinator, also when its caller knows which snapshot it needs.

## Decisions

- **The gateway answers from the last head that it has heard of**, if that reaches the minimum and a committer's session is open. Otherwise it reads the head.
  Without the session, a gateway that is cut off would answer for ever, also for a dropped table or a history that a recovery has replaced.
- **A batch's metadata can raise the minimum.** With the command's field alone, reading one's own writes would need a new exchange for each commit, and opening one reads the table's state.
  Python opens an exchange for each call, so it saves only one of its two coordinator reads.
- **A separate queue and exchange**, so that these lookups never wait behind a read of the head.
- **Flink** promises that a lookup sees every commit acknowledged before it. Only keys that were queued when a strict request was sent can take its snapshot as their minimum.
  That matters only above 1,000 queued keys. A job-wide minimum was rejected, because it breaks the promise.

## Measurements

Three nodes and the driver shared 4 cores of a busy 32-core virtual machine. The table had 1 million rows of 14 columns in 256 buckets, and 5 commits of 500 rows a second.
A temporary open-loop driver used 32 Java clients (4 for batches), with 80% of the keys in a hot set of 1.3%, and checked each reply's snapshot and one column.
Cores are thread CPU times without compilation, after a minute of warm-up. The windows lasted 6 to 15 s, on one cluster, and were not alternated. The first strict and last batched window include profiler time.

| Load | Server cores | Cost above the first row | p50, p99 (ms) |
|---|---|---|---|
| 5 strict lookups a second | 0.35 | | 2.9, 13 |
| 9,000 strict lookups a second | 1.64; 1.59 | 143; 137 µs | 6.7, 31; 5.5, 24 |
| 9,000 a second with `min_snapshot_id` | 1.40 | 117 µs | 4.7, 35 |
| 30 batches of 4,096 keys a second, through any gateway | 0.71; 0.72; 0.74 | 316,000 to 339,000 keys a CPU-second | 7.9 to 8.5, 29 to 38 |

Shares of the servers' CPU with strict lookups, by async-profiler:

| Part | Share |
|---|---|
| Flight event loops; 8 points are `writev`, and 3 the decoding of keys | 36% |
| Head reads, mostly on the transport's threads | 15% |
| Encoding and queueing replies | 9% |
| Search and row assembly | 8% |
| Manifest loads | Below 0.7% on each node |

Two assumptions were wrong. A head read does not carry the whole `TableState`: the leader sends that only when it has changed. And manifest loads
were no visible cost at this size, although they can be in the tail. A head read costs its messages and wake-ups, so a shorter
[pause between batches](lookup-path.md) would probably trade CPU time for latency. That was not measured.
