# Finding keys and gathering rows in a data file

## Problem

A before-image takes a key search and a read of one row from every column. The goals were 150 ns a key and 500 ns a
14-column row, from the cache. **Both are missed** when the data is in main memory.

## Design

- **Cache.** A file holds an array of parsed pages, so a hit is one load and no hash lookup. A writer's output arrays
  become the cache entries without a copy. A miss loads all pages that the operation needs in one batch of reads.
- **Search.** The bloom filter, then one fence key per 1,024 rows, then a hash table for those rows (4 bytes a row,
  built at first use), then a comparison with the stored key. A binary search through encoded pages was not built: it
  needs about ten dependent reads of each key column, and separate code for each kind of key.
- **Gather.** Several short passes per column, so that the misses of different rows overlap.

Admission and eviction have since moved to whole files: see [cold-reads.md](cold-reads.md).

## Measurements

`DataFileBenchmark` with `-Xms6g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages`: thread CPU time in ns a row, the
median and range of 7 rounds, over 32 files of 500,000 rows. The machine, a 32-thread AMD EPYC VM, had a load average
of about 110. A plain loop over 1 GB, at a load of 40, took 15 ns for an independent random load and 253 ns for a
dependent one.

| Batch size | 1 | 10 | 100 | 2,000 |
|---|---|---|---|---|
| Gather 14 columns | 7,140 (4,710 to 7,480) | 1,950 (1,450 to 1,980) | 1,690 (1,190 to 1,770) | 930 (910 to 940) |
| Find a present 64-bit key | | 436 (326 to 493) | 370 (340 to 402) | 268 (196 to 315) |
| Find a present 33-byte key | | 747 (543 to 760) | 361 (353 to 470) | 317 (309 to 331) |
| Find an absent 64-bit key | | 60 (59 to 86) | 56 (42 to 65) | 50 (39 to 65) |

The best gather in any run was 666 ns, in batches of 2,000. With one file and repeated keys, a present key took 111 ns
and an absent one 14. Reading a whole file into the cache and building its hash tables and anchors takes 31 ns a row.

By count, a row touches about 25 cache lines of values, anchors and dictionary entries, and up to 30 more of page
objects and array headers when a batch has one row a page. At 15 ns each that is 375 to 825 ns, which explains most of
the gather time.

## Prefetching

Java has no prefetch instruction, so a prefetch is a short loop of loads whose sum is stored. The variants alternated
within one process; each cell has two runs.

| ns a row | Without | With | Kept |
|---|---|---|---|
| Bloom filter blocks, 2,000 absent keys | 88, 80 | 54, 53 | Yes; it costs 6 ns when the filter is in the processor's cache |
| Anchors and deltas, gather of 2,000 | 1,164, 932 | 931, 707 | Yes |
| Page objects of all columns, gather of 100 | 1,660, 1,227 | 1,920, 1,381 | No |
| Page objects and values of all columns, gather of 100 | 1,660, 1,227 | 2,323, 1,750 | No |
| The same, gather of 1 | 8,741, 9,339 | 5,422, 5,735 | No: 3 µs is little beside a single lookup's request |

The rejected code is commit b760c12. The guess that the gather loops overlapped too few misses was wrong, except for
single rows. So was the guess that the bloom probe stalled on a store whose address depends on the probe: a plain loop
with such a store ran as fast as one without.

In a run without `-XX:+AlwaysPreTouch`, writing 500,000 rows took 554 ns a row instead of 137, presumably in page
faults while the heap grew. Short benchmarks should touch the heap first.

## What would help next

Fewer cache lines per row: one object for all cached pages of a column in a segment, with anchors in one array, would
remove most of the page objects and array headers. Only a row-major copy of hot rows gets below one line per column.
