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

## Clients that cannot unpack

Python, stock Flight clients and Java clients of 0.1.0 on loopback got the stored zstd buffers. A gateway now replaces the packed buffers with the
library's zstd, once for all streams with the same columns. That takes 690 to 1,030 ns for a whole change, and gives 116 bytes where the hand-written
encoder gave 107. A stream converts up to four batches at a time. Compressed scans also use the library now; neither throughput was measured.

## Readers of some buckets

| Option | Whole-table reader, bytes (narrow) | A job of 16 subtasks | Server work |
|---|---|---|---|
| A stored batch for each bucket of 150 changes | 85.9 (18.7), in a message for each bucket | The same | Twice the writer's time, in the commit path |
| Whole batches with a range that the client applies | 75.6 (13.4) | Up to 16 times that, and as much unpacking | None |
| **Whole batches, divided once for each distinct selection** | 75.6 (13.4) | At most that of the first option | 0.3 microseconds to decode and 0.5 to 1.1 to pack, after the commit |

Only the last was built; the figures of the others follow from the first table. Cutting row ranges out of packed buffers was not tried: differences
need decoding, and a result that 40 jobs share leaves little to gain. With 20 jobs of 16 ranges, dividing took 7% of a node's profile.

Messages cost more than dividing. With bucket modulo parallelism, a subtask had a stream from nearly every owner. `SubtaskAssignment` now sorts the
buckets by owner, so that a job has fewer streams than subtasks plus owners, and an owner's batch is divided only where it spans subtasks.
A Flink job keeps its first assignment when owners change or it is restored, and then depends on the shared conversions.

## In a cluster

`rehearsal` with 3 nodes, 96 buckets and 37,500 changes/s for 20 s. Nodes and driver shared four cores of a machine with a load average near 100,
so the CPU figures of whole-table readers are within the noise. On loopback, the old readers did not request packing. The last run also has other changes.

| Subtasks of each of 40 jobs | Version | Changes per CPU-second | Delivery p99, ms | Written bytes a change | Worst delivery of the warm-up, s |
|---|---|---|---|---|---|
| 1 | Old | 32,730; 28,121 | 313; 354 | 792; 783 | 4; 11 |
| 1 | New | 27,461; 30,615 | 326; 322 | 674; 706 | 17; 14 |
| 3 | Old | 19,016 | 14,418 | | |
| 3 | New, assigned by owner | 24,726 | 369 | | 17 |

The warm-up is worse, and its cause is not established. One guess was that a single thread of a low priority sends to all streams. Resuming
each stream on its event loop (commit a2a1d319) gave 12 s against 15 s in one pair of runs, and was not kept. The driver used 1.7 to 2 cores in those
seconds and 0.6 later, so the next suspect is 40 threads that unpack in code that is not yet compiled, where zstd was native.

The case of the problem, 40 jobs of 16 contiguous bucket ranges at 150,000 changes/s on four cores, had a delivery p99 of 1,401 ms in one run, against 377 ms
for whole-table readers. Without the compiler, the servers used 1.35 and 0.90 cores. Before the conversions of a gateway were bounded, and with a profiler attached,
20 such jobs had already reached 2,040 ms.
