# What a single stream fetches

## Problem

A gateway fetched whole changelog files, whatever its readers selected, and again for each reader outside its cache. That was the
[collapse](fan-out.md#the-collapse) with forty readers. It also decoded and compressed every batch of a large commit, and each stream
read at least 4 MiB ahead, outside the cache's budget.

## Options

| Option | Assessment |
|---|---|
| The gateway reads the footer, then batch headers, then column ranges | Three round trips a file, and footers that exceed a narrow reader's bytes. A buffer spans buckets, so no range holds a subset. Not built |
| A batch for each bucket | More and smaller messages for all readers, also the partitioned ones. Not built |
| A holder evaluates the selection (chosen) | One `storage.read` a segment, with the hedging and repair of any read. A bucket subset costs the holder a decode |

Segments divide a file's bytes evenly, so listing a snapshot reads no footer. A local file is still read whole and shared by all selections.
Manifests list each file's exact buckets, so a subset reader skips the files of other owners. That was not measured by itself.

## Method

`benchmarks/single_stream.py` with pyarrow, on four nodes of `2g` with one replica. Each node was pinned to one core, which it shared
with the driver, on a busy machine. d315750 and the new build ran alternately in three clusters each, with three readings a cluster.
The parent commit 1ee15d7 ran in one.

## Input

A lagging reader of 100 snapshots, in the two clusters of each build whose gateway held no file. Input is all that the gateway received.

| Selection | d315750: MB in, out | Now: MB in, out | CPU seconds of all nodes: d315750; now |
|---|---|---|---|
| Everything | 93, 134 | 134, 134 | 0.9 to 1.1; 1.1 to 1.7 |
| 4 of 14 columns | 93, 22 | 22, 22 | 0.6 to 0.8; 0.5 to 1.0 |
| 4 of 64 buckets | 93, 22 | 8.8, 8.9 | 1.2 to 1.7; 1.3 to 1.9 |

The smaller output of the subset is from an earlier commit, which compresses it. The first row is a cost. d315750 found the last 32 snapshots
in its cache, where live readers had three quarters; they now have half while lagging readers fill the rest. Readers with different
selections no longer share a fetch, and holders do not share decoded columns among subsets.

## Large commits

300,000 rows of 750 bytes are all updated by one commit. Medians, with the worst reading:

| | d315750 | 1ee15d7 | Now |
|---|---|---|---|
| Alone: from its acknowledgement to its delivery | 2.4 s (2.8) | 2.6 s (3.2) | 0.74 s (0.95) |
| CPU seconds meanwhile | 3.0 | 4.1 | 1.3 |
| Among 20,000 changes/s: the same delay | 4.6 s (5.9) | 4.6 s (5.1) | 3.1 s (3.7) |
| Delivery p99 of those small commits | 4.9 s (6.3) | 5.0 s (5.4) | 3.3 s (4.2) |

The first two rows are the gain of stored buffers. **Wrong guess:** that few batches have skipped rows. Small commits to the same keys
touch every batch, and those of the last round alone would. The last two rows gain only because the holders share the work: with all
nodes unpinned on the same four saturated cores, 1ee15d7 and this build both took 1.7 s.

In a profile of the gateway, the projection had 34% of the samples: 35% of those in compression, 29% in decompression, and the rest in
many small copies and checks.

| Not built | Assessment |
|---|---|
| Send such batches uncompressed | A gain on loopback only: it doubles the bytes |
| Remove skipped rows in the early rounds | The last round still touches every batch |

## Row masks

The project's clients now get the stored buffers and a bitmap, and drop the skipped rows themselves (14fb26b7). Each node had a core to itself here, and the driver four others, at a load average of 20 to 57.

**Wrong guess:** that this removes the work. The Python client still waited 3.1, 2.0 and 2.1 s, and pyarrow 2.5, 2.8 and 2.6. A count by file showed that about half of the stored rows were in
files that were over 80% skipped, because a merge had moved the old rows of the whole bucket. Such batches are not worth sending, so nodes still decoded them.

| Option | Assessment |
|---|---|
| Keep a hash of each old row, and write no changes for a row that only moved | 8 or 16 more bytes a key, and no longer exact. Not built |
| Compare with the before-images of the earlier files | Exact, but decodes them in every round. Not built |
| Resolve all keys of a slice once over half are stale (chosen, 1b8701e2) | The earlier file is dropped. A round does at most twice the work |

| Seconds, among 20,000 changes/s | 687b8d9 | With both changes |
|---|---|---|
| Java client, from the commit's first batch to its last; two clusters each, alternately | 2.18, 1.66, 1.52; 1.91, 1.59, 1.83 | 1.36, 1.01, 1.29; 1.04, 1.19, 1.04 |
| Python client, from the acknowledgement | Not measured | 2.13, 2.25, 1.13; 2.07, 1.55, 1.43 |
| pyarrow, from the acknowledgement | Not measured on these cores | 1.97, 2.05, 2.46; 2.34, 2.15, 2.16 |
| Small commits' p99 | 0.48 to 0.87 | 0.41 to 0.72 |

Without small commits, the same 450 MB take about 0.5 s with every reader. The projection now has under 3% of the gateway's samples. The likely cause of the rest is that the
gateway's one core also applies the small commits; that was not confirmed. Later snapshots still wait for the whole commit, so their delivery p99 stays above 1 s on such nodes.

## Read-ahead

Entries now count against the cache until they are freed, and only those without a reader are evicted. A stream reads ahead while it holds
less than what no stream holds, the dynamic threshold of shared switch buffers, which needs no count of readers. With 64 MiB of gateway memory,
1ee15d7 refused one of 40 lagging partition streams with `BACKPRESSURE` at 73 MB. Now all 40 run, with 1.9 MB fetched and not yet sent.
Each stream can still load the one segment that it is sending, so that no partition waits for another.
