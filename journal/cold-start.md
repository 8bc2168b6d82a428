# The first minutes after a load or a restart

## Problem

After a bulk load, d315750 needed over four minutes to reach its rate. All figures are from single runs.

## The page cache

8 two-core machines, 250 million rows, 100,000 changes/s, 41 readers, 5,000 lookups/s and scans:

| Build | Start | Delivery p50 | Delivery p99 | Changes a CPU-second |
|---|---|---|---|---|
| d315750 | After the load | 19 s | 29 s | 16,300 |
| With counters only | After a restart | 10.5 s | 18.7 s | |
| With the changes below | After a restart | 412 ms | 1.5 s | 16,600 |

The guess was that row files are built too slowly. The breakdown of rounds showed 0.9 to 1.4 s in `apply`, and almost no row file being built. The page cache admitted
any file below 1/256 of its capacity, and a load by bucket writes files of 4.4 MB. They evicted each other all the time, and since each had just been
admitted, none got a row file.

1. A file's size no longer admits it.
2. An owner whose buckets exceed its cache builds row files in the background, while the table is written, so a load ends with them.
3. Row files no longer expire when they are idle.

## Columns or row files

This is an estimate, not a run. A before-image by column takes 15 reads, which at a cold start of the full load is about 107,000 reads a second on each node. A row
file takes one. Row files stay.

## The compiler

On 32 two-core machines with 1 billion rows and 400,000 changes/s, traffic right after the load held its rate, but its first 50 s had a delivery p99 of up to 14.5 s.
After a restart of all nodes, the JIT compiler took 39% of their CPU time, and commits needed 60 to 80 s to catch up.

| Change | Peak of the commit p99 |
|---|---|
| None | 26 s |
| Clients wait longer when several gateways are silent, and connect to owners one at a time | 21 s |
| Also C2 at `nice` 10 | 16 s |

Both are defaults now. The start is still not at full speed: the warm-up compiles the path of a small table, but not that of row files or of many connections.

## The drivers

Warm runs on those machines had a p99 of 1.4 to 1.8 s although rounds took 175 ms. The spikes matched the drivers' ZGC cycles of 3 to 4 s, which took the
cores of the readers. With G1 and a pre-touched heap in the drivers, the same nodes gave 942 ms. These warm runs had [an easier workload](slow-nodes.md#a-flaw-in-the-short-runs) than `dunmore`.
