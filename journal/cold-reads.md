# Before-images from a table larger than memory

## Problem

A table five times larger than memory should keep half the changes per CPU-second of one that fits. It kept a twentieth.
A cold row took a read for each of 15 columns, of up to 24 KiB each. Every such page entered the CLOCK cache, evicted a
hot one and died in the old generation: 256 full collections in one run.

## Method

One node with all roles and one replica on 4 cores of an 8-core AMD EPYC virtual machine, and the driver on the other 4:
`bench --profile peer --rows 100000000 --rate 60000` (6.9 GB of Parquet), against `--memory 1280m`. A tmpfs file, adjusted every
second, left the node and the operating system's cache 1,450 MiB together in round 1, and 1,300 MiB, a fifth of the table, afterwards.
The in-memory reference is 16 million rows with `--memory 8g`, at the same rate on the same machine. Runs had a warm-up of 60 or
70 s and measured 30 or 40 s. Every run verified. A, B and C are machines, which differ by up to 30%, and other work on the commit
path landed between rounds, so compare within a column and a round. A star marks a run with a profiler attached for 15 s.

The hot set alone is two thirds of the page cache, and many of its keys are touched for the first time, so about half of all
changes were cold here, not the 18% that are uniform.

## Options

| Round | Design | A | B | C |
|---|---|---|---|---|
| 1 | CLOCK cache of pages, reads by column | | 5,000* (9,600/s reached) | |
| 1 | Admission by file, reads by column, pages of 2 to 3 KiB | | | 5,000* (14,400/s reached) |
| 1 | Row files, `posix_fadvise` batches (cc4b3c1) | 44,100* | | |
| 1 | In memory | 104,000 | | |
| 2 | Blocks kept from the search, `posix_fadvise` | | 44,800 | |
| 2 | Blocks kept from the search, direct reads (7876970) | 29,900* | | |
| 2 | In memory | 139,900 | | |
| 3 | Single rows kept, `posix_fadvise` | 47,900 | 61,000 | 46,300 (behind) |
| 3 | Single rows kept, direct reads (65481b0) | 52,600* | 62,900* | 41,800* (behind) |
| 3 | In memory | 126,700 | 160,800 | |
| 4 | The same, `posix_fadvise` | 49,000 | 56,000 | |
| 4 | **Direct reads, one submitter at a time** | **63,200** (behind) | **71,200** | 50,300 (behind) |

"Behind" runs were still working off the backlog of their warm-up, with a delivery p99 of seconds. The others had 0.3 to 1.9 s, and B had
0.31 s in round 4. **The result is 0.44 (B) and 0.50 (A) of the in-memory figure, so the target is narrowly missed**; A's backlog gave it larger
batches. A larger machine was not measured at this ratio, since its table and row files exceed the 24 GB of disk.

**Small pages** did not help. The cost is the number of reads, and the disk still delivered 75 KB for each row that was counted as missed.
They add 5% to the file. The variant set `WIDE_PAGE_SHIFT` to 8, the shift of dictionary codes to 10 and `MAX_PAGE_BYTES` to 3 KiB.
With row files it was still slow, and was stopped; the likely cause, not confirmed, is that directories ten times larger overflowed the cache
of open files, which also drops a file's row file.

**A row-major section in the data file** was rejected by arithmetic. Three billion rows take 600 GB in three replicas, and
the section would double that and the bytes sent. A local copy adds 200 GB, needs no sync, and can be given up when the disk fills.
Row files measured about the size of their Parquet files, because they keep dictionary codes and bit-pack each column within a block.

## The cost of a read

CPU microseconds per random 4 KiB read of an uncached 2 GB file, from a C loop on a 2-core virtual machine, three rounds:

| `pread` | with `FADV_RANDOM` | `O_DIRECT` | after `FADV_WILLNEED` for 4 | for 64 | `io_submit` of 64, direct |
|---|---|---|---|---|---|
| 26 to 33 | 26 to 31 | 25 to 32 | 11 to 14 | 6.1 to 7.7 | 3.1 to 4.1 |

A single read mostly pays for sleeping and waking, so batching matters more than the interface. A snapshot takes only a few rows
from each file, so a batch spans all files of a run.

Two guesses were wrong. Keeping whole blocks between the search and the before-image overflowed a 50 MB budget at 12,000 rows,
and the rest were read twice; a row extracted from its block takes about 450 bytes. And direct reads first cost 15 µs in the node, not 4:
the profile showed the submitting threads spinning on the device queue's lock.

Direct reads give up the operating system's cache, so they are used only when row files are twice the available memory. On one-core owners, which sat at that limit,
the cached path cost a request to the device for each block and evicted the columns of scans, so the limit is now the available memory. Its own gain was not measured.

## The cache

A row needs a page of every column, so evicting single pages leaves every file useless. The cache now ranks whole files by uses per
byte. Its own gain was not measured apart from row files, except that it took full collections from 256 to 0 in round 1.

## Restarts

A node that started under full load built its row files at the disk's write rate, 30 to 60 s for 6.6 GB, and read by column meanwhile. On one-core machines,
4.4 GB took from 60 s to over 150 s. A row file now ends with its index, and the first miss after a restart opens it. It is still never synced: the footer
and every block have checksums, so a torn file is only rebuilt. Files that nobody claims go after 10 minutes, or when space is needed. The first version
freed them only below the reserve, while new files needed 1.1 times the reserve, so nodes with a full disk built nothing for those 10 minutes.

## Left to do
- A merged file starts without a row file. Writing it from the merge's own rows would save the misses and a read.
- A merge reads a block for each tombstone to learn whether an older run has its key. The bloom filter alone would be safe.
