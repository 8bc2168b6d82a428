# Storing the changelog packed

## Problem

An owner compressed its changelog with a hand-written zstd encoder ([changelog-compression.md](changelog-compression.md)). For three or more remote
readers, its gateway then decompressed and packed it ([packed-delivery.md](packed-delivery.md)). Listing, reading and packing were a task each. A reader of
some of a file's buckets had its rows compressed again for each stream, in the commit class: 40 jobs of 16 subtasks fell 24 to 28 s behind on four cores.

## The file

Version 2 keeps the Arrow IPC container and allows packed buffers, so one reader serves both versions. The footer addresses batches by offset, which
leaves room for sections that changelog readers skip.

Thread CPU time and bytes for a shipments change, with message headers; best of 25 passes over 72,000 changes, old and new at the same time on a
busy machine. Repeating a row moved its times by up to 30%. "Narrow" is the four billing columns.

| Changes in a batch | Write zstd, ns | Then pack, ns | Write packed, ns | Bytes, zstd | Packed | Narrow, zstd | Packed |
|---|---|---|---|---|---|---|---|
| 150 | 742 | 978 | 1,075 | 118.6 | 85.9 | 29.9 | 18.7 |
| 600 | 447 | 929 | 550 | 107.8 | 76.8 | 24.9 | 14.0 |
| 900 | 497 | 677 | 529 | 106.6 | 75.6 | 24.3 | 13.4 |
| 9,000 | 334 | 584 | 356 | 104.5 | 73.4 | 23.4 | 12.4 |

The guess was that packing would cost a single node 0.2 microseconds more than the old encoder. From 900 changes on it costs about the same.

The gateway used to have both forms of a buffer and sent the smaller. The writer has only one, and packing misses values that recur at a distance,
such as a dozen 64-bit hashes. So if packing leaves over a third of a buffer, the first 4 KiB are also compressed with zstd, and the smaller estimate wins.
That takes 12% of the writer's time.
