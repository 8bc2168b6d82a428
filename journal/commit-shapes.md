# Commit shapes, bulk loads and recovery

All figures come from `bench --profile shapes` unless they say otherwise, on cores that other builds also used. Single
runs show whether a shape has a gap, and are not comparisons.

## Keys and rows

One node, 1 replica, 4 million rows, 300,000 changes a second, 10 s after 22 s of warm-up, one after another in one JVM.

| Shape | Changes per CPU-second | Bytes written a change | What stands out in the profile |
|---|---|---|---|
| Integer key, 64 buckets | 162,000 | 361 | JIT 10%, since it ran first |
| String key with a common prefix of 33 bytes | 155,000 | 451 | Key comparison 5% |
| 50 columns, 1,150 bytes a row, an eighth of the rate | 26,000 | 2,572 | zstd 35% |
| 1,024 buckets | 171,000 | 269 | Nothing |
| 1 bucket | 246,000 | 310 | Nothing |

We expected string keys to be the worst gap, since every 8-byte key prefix is equal. They were not, so prefix
compression, which would cost reads by position, was not built. Wide rows cost less per byte than narrow ones. On 4
nodes at 100,000 changes a second, composite keys, the hot key and the delete storm also kept the rate, with a commit
p99 of 248, 259 and 528 ms.

## Tiny commits

10,000 commits a second were sustained with a p99 of 432 and 264 ms on about 2 cores, with no change. One Python process with stock
pyarrow and 60 threads sent 4,600 to 7,500; we did not establish which side limited it. A commit to an idle table took 29 ms at the
median from either client, and at worst 46 to 76 ms in about 20. One synchronous writer got 50
to 71 commits a second. Its profile is flat: 27% JIT, and 26% in the file service, which syncs each of a snapshot's four
objects and its directory on three nodes.

That writer appeared to write 3 MB a commit. `/proc/PID/io` showed 1 MiB of `write_bytes` for each log append on each
coordinator, against 25 KB of `wchar` for everything. We take it to be the accounting of a large page-cache folio of the
preallocated log segment; the bytes that reach the device were not measured.

## Delayed commits

While any commit was delayed, the committer started attempts back to back, or held all commits for 50 ms after an empty
one. A waiting large commit would have done the same for seconds. Delayed commits are now reviewed by the ordinary groups,
or every 50 ms if there are none. This was not timed by itself.

## Bulk loads

Loads had run at 0.5 to 1 million rows a second with stalls of 20 s. We guessed that long merges block medium ones in
their queue, and planned a third queue. The stalls did not reproduce after the merge policy stopped merging a whole bucket
with one small run, so nothing was changed.

| Load in key order | Rows a second | Bytes written a row and replica | Delays |
|---|---|---|---|
| `host` preload, 22 million rows, 4 nodes on 8 cores | 1.8 million once warm | 216 | 2 groups |
| One node on 2 cores, 8 buckets, 72 million rows | 1.1 million | 200 | 4 groups, in the first 9 s |
| One node on 1 core, 4 buckets, 72 million rows, later code | 0.8 to 1.0 million | 150 | 60 groups, in the first 18 s |

The last two give a bucket about the bytes per snapshot and in total that it gets in a load of 3 billion rows, but no
replication or network cost.

## A returning worker

After a kill, commits resumed in about 1 s, but a second delay came 21 s later, when the restarted node took all its
buckets back with cold caches and no compiled code. It now gets 1/64, 4/64, 9/64 and so on of them, a step every 2 s.
`kill_owner` at 200,000 changes a second, alternating:

| | Commit p99, ms | Longest gap, ms | Last commit over 1 s, seconds after the kill |
|---|---|---|---|
| All at once | 2,556, 1,360, 967 | 2,095, 1,368, 981 | 48.3, 21.6, 21.4 |
| In steps | 635, 504, 872 | 970, 705, 962 | 1.1, none, 19.8 |

The longest gap in single runs of other faults: killed committer 1.2 s, killed leader 1.3 s, paused committer or owner 1.7 s,
paused node that was both leader and committer 1.8 s.

## The benchmark's compaction debt check

Skipping the trend below 30 s affects no profile at its own duration. The trend was weak for another reason: admission
stops the run count from growing, so from a mean of 17 it could hardly fire before the limit of 24, and a few buckets
that stayed delayed were hidden by the mean. The check now also fails when the worst bucket averages 24 runs in the last third.
