# Scans and changelog reads through a gateway

## Problem

The first run of `bench --profile reads` scanned 2.1 million rows a CPU-second with 14 columns and 12 million with 2, against targets
of 4 and 20 million. The profile had three causes. Any gateway read any bucket, so it fetched the many small young files over the
network and decoded what their owner already had in memory. Deleted rows were decoded and then copied away. And one `putLong` for each
decimal took 12% of the narrow scan.

## Measurements

The method and the machine are those of [lookup-path.md](lookup-path.md): one warm cluster, a temporary switch for each change, four
alternating windows of 2 s or more. Millions of rows per server CPU-second during ingest, above the writers' 0.91 cores:

| Configuration | 14 columns | 2 columns |
|---|---|---|
| Both changes | 4.5, 5.5, 4.9, 4.1 | 19.2, 19.0, 18.0, 18.8 |
| Splits go to any gateway | 2.8, 3.3, 2.4, 2.2 | 11.6, 10.9, 10.6, 10.7 |
| Decode all rows, then select | 4.4, 4.8, 3.9, 3.7 | 16.5, 15.7, 15.1, 16.5 |

Sending each split to its owner's gateway gains 1.7x. Selecting before decoding gains 17% on two columns, and is within the spread
on 14. Staging decimals in an array cut their share of the narrow scan from 12% to 4%; that and encoding a chunk on the thread
that read it were not timed by themselves. A quarter of what remains is the socket write.

All splits are opened at the start, one or more for each owner. Opening them as threads become free would hold less memory, but a
split that has not been opened does not pin the snapshot.

## Compression

On small virtual machines a byte on the network cost about 20 ns for both ends, so a scan can ask for the changelog's compression.
One pyarrow stream on loopback, 8 million rows, four alternating pairs:

| | Server ns a row, plain | Compressed | Bytes a row, plain | Compressed |
|---|---|---|---|---|
| 2 columns | 65 to 74 | 115 to 122 | 29.4 | 5.7 |
| 14 columns | 297 to 326 | 568 to 582 | 147.5 | 73.4 |

Compression therefore pays once a byte costs more than 2 ns (2 columns) or 3.6 ns (14), decompression aside. It loses on loopback and
on a fast network card. The Java client asks for it unless the gateway has a loopback address; the gain between machines was not timed.

## Scans by key

A filter `key = value` read all 256 buckets in 28 to 35 ms (16 million rows). The gateway now hashes the key and reads one: 15 ms on
8 million rows, so the two figures are not strictly comparable.

## Filters on packed codes

The periodic query of `dunmore` filters one status and sums a decimal. A third of its time went to listing the live rows, unpacking every code and compacting that list.
The deletion vector and the dictionary filters now work on one bitmap, from which only the matching rows are listed. One node with 30 million rows in 4 buckets,
restarted for each build, on a busy machine; ns of its scan threads for each row, in three windows of 12 queries:

| Build, in the order of the runs | ns a row |
|---|---|
| Before | 6.0, 5.9, 5.6 |
| A bitmap, one lookup for each code, and two deltas for each load | 5.2, 4.9, 4.9 |
| Also one lookup for up to four codes (`CodeFilter`) | 3.7, 3.1, 3.7 |
| Before | 6.0, 6.7, 5.9 |
| All changes | 3.8, 3.9, 3.9 |
| Before | 5.6, 5.8, 6.9 |
| All changes | 4.3, 3.8, 3.9 |

Reading and checking the pages now takes 30%, the decimal's deltas 23%, the filter 11%, and the union of deleted positions 8%. Parquet has no
frame-of-reference encoding, so every delta is summed although an eighth of the rows match.

## Changelog readers

In a profile at 150,000 changes a second, 40 live readers took about 6.5% of the servers' 2.9 cores, or 1.3 µs a change;
by difference from the writers alone, at 100,000 a second, they took 3.1 µs. One reader caught up
at 3.6 million rows a second, limited by its own zstd decompression, which is 55% of a Java reader's CPU. Neither path was changed.

With four cold nodes and the driver on 8 cores, the driver's readers fell 20 s or more behind and then recovered within seconds.

- The first guess was the gateway. It was wrong: a pyarrow reader in another process stayed within one snapshot of the head during the stall.
- The second was the client's prefetch of four messages, each requested through an event loop that lookups kept busy. Prefetch is now
  by size and requested on the event loop, but the stall remained.
- The third was connections closed by the client's failure detector. A log showed no retry of any reader.

What remains is the driver itself: its event loops were runnable but each got about 5% of a core, among 200 threads of cold code, while
its lookups were seconds late. That was not proven by removing it. A process that overloads itself with lookups can delay its own readers.
