# The stages of the write path on one machine

The cost of one committed change, by stage, beside a floor computed from the hardware. [roofline.md](roofline.md) continues this for a cluster.

## Method

The machine is a 32-thread AMD EPYC virtual machine at 2.6 GHz. Other jobs kept it at a load average of 20 to 60, and the
same build varied by 20% between consecutive runs. Two versions were therefore run **at the same time** on the same 8 cores,
and compared by stage with async-profiler; a stage that a change does not touch shows the remaining noise, about 5%.

| Primitive | Measured |
|---|---|
| Dependent load from a 2 GiB array | 180 to 290 ns |
| Independent load, in a loop that does nothing else | 7 to 13 ns (25 to 55 ns in the running server) |
| Copy of 136 bytes from a random address | 55 to 75 ns |
| Buffered, durable write of a large file | 0.4 to 1.3 ns a byte |
| Fixed cost of one replica of one object | about 0.8 ms |
| A remote copy, both ends | 1.4 ns a byte |

## Stages

Nanoseconds a change, from seconds 22 to 47 of the traffic. `peer` is the full profile, with its reader. `host` has 12 million
rows, no readers and no analysts. Its last column predates the index by slice, the prefetch of small gathers and the narrower
staged rows, and its first has 24 million rows. Each column is one run, at a different time.

| Stage | Floor for `peer` | How the floor is computed | `peer` before | `peer` now | `host` before | `host` now |
|---|---|---|---|---|---|---|
| Receive, validate, hash | 60 | 3 passes over 150 bytes | 166 | 122 | 520 | 406 |
| Fetch staged rows, sort | 70 | A radix sort and one move of 19 values | 261 | 195 | 372 | 371 |
| Find the old row | 110 | 8 cached filter probes and 5 misses | 312 | 227 | 520 | 406 |
| Read it from Parquet pages | 80 | A quarter of the changes, 32 lines each | 342 | 294 | 561 | 268 |
| Gather changelog rows | 180 | 12 misses and 34 moves | 612 | 482 | 1,075 | 693 |
| Compress the changelog | 340 | The same code on cached input | 810 | 477 | 782 | 514 |
| Write the new run | 130 | The Parquet writer on cached input | 231 | 172 | 420 | 370 |
| Merge | 200 | About one rewrite of each change | 481 | 331 | 591 | 565 |
| Store and delete objects | 110 | 210 bytes at 0.4 ns, and 25 objects a second | 286 | 252 | 1,668 | 1,419 |
| Sockets, RPC, delivery, thread switches | 130 | 250 bytes at 0.5 ns | 455 | 289 | 2,930 | 2,187 |
| Committer, manifests, Raft | 30 | 5 snapshots a second at 2.5 ms | 135 | 117 | 754 | 809 |
| Garbage collection; unattributed | 40 | One copy of each young run | 232 | 68 | 370 | 307 |
| JIT compiler | 0 | | 1,356 | 198 | 2,241 | 1,552 |
| **Total** | **1,480** | | **5,680** | **3,230** | **12,800** | **9,870** |

"Before" also lacks the merge policy's rule for pending compactions, and its profiler disturbed the JIT compiler, so the
fair totals are those of the next table.

| Changes per CPU-second, side by side | Parent of 75831d7, pre-touched | 6fca2d0 |
|---|---|---|
| `peer --rows 24000000 --memory 14g`, 30 s | 250,000; 258,000; 236,000 | 300,000; 303,000; 295,000 |
| `host --rows 8000000 --memory 3600m --readers 0 --lookup-rate 0`, 30 s | 60,000; 66,000 | 78,000; 84,000 |

A third `host` pair gave 90,000 and 94,000, but both clusters stalled for the same 10 s and missed the offered rate. The
shared disk is the likely cause; that was not confirmed.

On an otherwise idle machine, with both profiles running at once on separate cores and one disk, 6fca2d0 gave 317,000 to
328,000 for `peer`, and 80,500 to 83,900 for `host --rows 24000000 --lookup-rate 0` with its 40 readers. The JIT compiler was
still 5% and 14% of those 30 to 35 s.

## Each change's own gain

| Change | `peer` | `host` | Evidence |
|---|---|---|---|
| A memory limit that holds the table (the benchmark's default was 8 GiB) | 82,000 to 201,000 | | One run each |
| Numbers and offsets without a match search ([changelog-compression.md](changelog-compression.md)) | 160 to 300 ns | the same, and 13 bytes | Microbenchmark; profiles |
| Gathering changelog rows once, in steps of equal size | | 280 ns | Consecutive profiles |
| Young runs decoded by file ([key-search.md](key-search.md)) | | about 130 ns | Consecutive profiles |
| Their index divided by slice | 80 ns | 75 ns | Side by side |
| Small commits staged on the event loop | | 700 ns; 10,100 to 7,500 thread switches a second | Consecutive profiles |
| Less inlining ([node-jvm.md](node-jvm.md)) | | 35% of the C2 compiler's time | One run each |
| Prefetching all columns of a gather of at most 16 rows | | about 45 ns | Side by side |
| Reading a string column in order before it is permuted | 20 ns | | Side by side; within the noise |
| Parallel loops that double their tasks every 2 ms | 10 ns | 30 ns | Side by side; within the noise |
| Staged rows sent as narrow codes | | **costs** 40 ns | Side by side. Kept for slow networks: by count, 97 instead of 145 bytes a row |

Only the total was timed three times. Consecutive profiles were scaled by the stages that did not change.

## Trade-offs

| Question | Result |
|---|---|
| Group interval 200, 250 or 300 ms | 250 gains 5% on `peer` (324,000 to 354,000) and 7% on `host` with readers (86,100 to 89,900), in three alternating runs on the idle machine. It raises the usual delivery p99 of `host` from 345 to 400 ms, before analysts and the large merges of 100 million rows. 300 gained 18% without readers, in one pair, with a commit p99 of 422 ms. **200 stays**, because a run above 500 ms does not count; 250 is right if the full profile leaves 100 ms of margin |
| A row-major copy of young runs | No gain; commit 126413e. See [key-search.md](key-search.md) |
| Direct I/O for objects of at least 4 MiB | No gain on `peer` (194 and 196 ns for puts) and about 5% of that stage on `host`, side by side. It would also leave a new owner without cached pages. Commit 68c6b1c |
| A filter per run, or one hash index | Not built. All probes of decoded runs take about 100 ns |
| A changelog of only the old values | Not built. It would save about 80 stored bytes, but each gateway would repeat the gather and the compression, over 900 ns |
| Compressed data pages | Not built. 12 bytes fewer in each of 2 writes save about 80 ns with three replicas, less than zstd takes for them, and pages could no longer be read by position |
| Leaving the youngest merges unwritten | Not built. The manifest would keep naming the input runs, 5 more each second, and a new owner would face them all |

## The full `host` profile

Cores of four nodes at 200,000 changes a second; 0.2 cores are 1 µs a change. One profile each, on an idle machine, in the second minute or
earlier. The columns differ in more than the code, so they show where the time goes, and not a gain.

| Stage | 100 million rows, analysts, 8 event loops | 12 million rows, no analysts, packed loops, groups of 250 ms |
|---|---|---|
| Receive commits, fetch staged rows, sort | 0.21 | 0.19 |
| Find and read old rows | 0.32 | 0.11 |
| Gather and compress the changelog | 0.31 | 0.23 |
| Write the new run | about 0.09 | 0.07 |
| Merge | 0.27 | 0.27 |
| Store and delete objects | 0.35 | 0.28 |
| Load and queue the changelog | 0.12 | 0.08 |
| Flight sockets and gRPC | about 2.6 | 0.31 |
| Transport and message encoding | 1.24 | 0.43 |
| Lookups above the sockets; scans | 1.37; 0.32 | |
| Committer, Raft, collection, thread switches | 0.37 | 0.20 |
| JIT compiler | 0.32 | 0.51 |
| **Total** | **7.85** | **2.66** |

## What is left

Without analysts, `host` takes 12 to 13 µs a change, against a goal of 10 and an estimated floor of 7.6. No stage is above a sixth of
that. [Event loops](event-loops.md) cut the analysts' cost, and [background writes](background-writes.md) the tail, but neither that figure.
In two 110 s runs it was 98,000 in phases without a large merge and 62,000 in phases with them.

Groups of 250 ms were tried again, on 12 to 16 million rows: the delivery p99 was 412 to 1,090 ms in seven runs, so 200 ms stays. An AOT cache,
shared segments, client-side routing and the three unbuilt trade-offs above were not built.

On `peer`, 1.0 µs is cache misses in finding and reading old rows. One table of page addresses and anchors for each column
would cut the lines of a Parquet row from about 60 to 32.
