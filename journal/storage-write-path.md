# The storage node's write path

Each change costs about 400 written bytes on each replica, in several hundred objects a second, so both the cost of a byte and the cost
of a file count against the 4.5 µs budget. All figures are from a 32-core virtual machine with ext4 without a journal. Only the first
table was measured while the machine was quiet.

## Buffered or O_DIRECT

One thread: create, write, fdatasync, rename, directory sync, then read the file once. CPU time, range of three runs.

| File | Mode | Write | First read |
|---|---|---|---|
| 4 KiB | buffered | 328 to 422 µs | 9 to 20 µs |
| 4 KiB | O_DIRECT | 315 to 335 µs | 33 to 52 µs |
| 256 KiB | buffered | 1.35 to 1.75 ns/B | 0.08 ns/B |
| 256 KiB | O_DIRECT | 1.03 to 1.42 ns/B | 0.54 to 0.59 ns/B |
| 4 MiB | buffered, 256 KiB writes | 0.42 to 0.47 ns/B | 0.05 ns/B |
| 4 MiB | O_DIRECT, 1 MiB writes | 0.18 to 0.21 ns/B | 0.24 ns/B |
| 32 MiB | buffered, 256 KiB writes | 0.40 to 0.42 ns/B | 0.05 ns/B |
| 32 MiB | buffered, 1 MiB writes | 0.37 to 0.40 ns/B | 0.05 ns/B |
| 32 MiB | O_DIRECT, 256 KiB writes | 0.27 to 0.29 ns/B | 0.10 ns/B |
| 32 MiB | O_DIRECT, 1 MiB writes | 0.13 to 0.14 ns/B | 0.75 to 0.78 ns/B |

I expected O_DIRECT to save over 1 ns a byte. It saves 0.26, which is 0.1 µs a change, and one read gives back most of that or more.
Data files are read soon after they are written, so writes are buffered. O_DIRECT could still pay for the two remote copies, which are
rarely read, and would leave the page cache to the local ones. That needs a table larger than memory to judge, and is not built.

## System calls of a small object

A put makes: statfs, open, write, fdatasync, close, stat, rename, open, fsync and close of the directory, statfs.

| 4 KiB file | CPU |
|---|---|
| Temporary name, rename, directory sync | 328 to 422 µs |
| Final name at once, directory sync | 254 to 306 µs |
| No directory sync (unsafe, for scale) | 223 to 278 µs |

Writing under the final name saves about 100 µs, but a crash then leaves torn files that cannot be told from damaged copies. The rename
stays. It is within one directory, so one sync covers both entries.

## File creation was the largest cost

The first complete put took 1.6 to 1.8 ms of CPU for 4 KiB, five times the table above. Timing each call gave: create 364 to 1,151 µs,
fdatasync 146 to 194, directory sync 73 to 97, the rest about 130 together. `perf` showed `recently_deleted` at the top: without a
journal, ext4 skips recently freed inodes one by one. The first measurement missed it because little had been deleted yet. Expiry deletes
as many files as are created, so this is the steady state.

| 100 files of 64 KiB a second, seconds 10 to 40 | Put | Delete |
|---|---|---|
| Unlink, create | 1,457 to 1,640 µs | 89 to 113 µs |
| Rename to a temporary name, sync the directory once a batch, truncate, reuse | 668 to 688 µs | 121 to 134 µs |

`StorageBenchmark` before and after, run side by side, three rounds, in ms of CPU a put:

| Put | Before | With recycled files |
|---|---|---|
| 4 KiB, one replica | 2.39, 1.75, 1.68 | 0.98, 0.71, 0.91 |
| 4 KiB, three replicas | 5.42, 5.09, 4.96 | 2.19, 2.26, 2.09 |
| 256 KiB, three replicas | 5.85, 6.23, 5.64 | 3.41, 3.17, 3.32 |
| 64 MiB, three replicas | 248, 254, 228 | 234, 221, 231 |

A file system with a journal should gain little; that was not measured. What remains is mostly the two syncs. Appending small objects
to a shared segment with group commit would remove them, at the price of an index and a second garbage collector. That is the next
step if objects a second stay in the hundreds.

## Checksums inside the blocks

A checksum table at the head of the file would cost a second read per lookup, or 1 GB of memory per TB. With 4,092 bytes and a checksum in
each 4 KiB page, a point read is one aligned `pread` on a cached descriptor: 1.4 to 2.2 µs, verification included. Interleaving adds no
copy, since content passes between the heap and a direct buffer anyway. The price is that other programs cannot open the stored files directly.

A remote copy costs about 1.4 ns a byte, against 0.5 to 0.6 for the local one. The difference is the transport: TCP, and a copy between the heap
and a direct buffer on each side.

## Overwriting recycled files

Emptying a recycled file freed its blocks and cached pages, which the next put allocated and zeroed again. A put now overwrites the recycled file
of the nearest size. One thread, 60 files, put and deletion together, µs of CPU in two alternating rounds:

| Size | Emptied | Overwritten |
|---|---|---|
| 40 kB | 508, 390 | 330, 268 |
| 700 kB | 684, 862 | 537, 497 |
| 1.3 MB | 1,084, 1,209 | 716, 712 |

In profiles of `host`, on different machines, puts and deletions fell from 0.36 to about 0.26 cores. Position lists inside the data file were not
built: compactions are installed after that file is written, so about half of the objects would remain, for an estimated 0.05 cores.
