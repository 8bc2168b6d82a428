# The data file codec

## Problem

Every update reads one old row, and every row is rewritten about four times. The budget for a whole change is 4.5 µs.
General Parquet libraries write 0.5 to 0.9 million rows/s a core, which alone would exceed it, and must decode a page
to read one row. The files still have to be Parquet, so that other engines can read them.

## Decision

Our own codec, for a subset of Parquet in which a value's address follows from its row number
(docs/formats/data-file.md). The sizes in this table are computed from the layouts; the rejected options were not built.

| Question | Options | Choice |
|---|---|---|
| Wide integers | Plain: constant time, about 25 more bytes a shipments row. Byte stream split with raw and RLE zstd blocks: constant time, but a cache miss per byte. Deltas: a prefix sum | Deltas with one bit width a page, and an anchor every 32 values, so that a read adds at most 16 |
| Where anchors live | In the file, as an extension of the page header: 2 bits a value on every replica. In memory | In memory, computed at a page's first access by position. Pages stay standard, and scans never pay |
| Small integer ranges | Parquet has no frame-of-reference encoding | A dictionary of the whole range. The writer needs no hashing and our reader never loads it |
| Tombstones | Zeros widen each timestamp delta to 52 bits and break equal string lengths. Nulls add a bitmap to every column | Repeat another row's value, unless the column has nulls anyway |
| Metadata | The generated Thrift classes, or a small writer | A Thrift writer of under 150 lines and no Thrift reader: a private directory locates the pages. The generated classes were not timed |
| Coarse timestamps | Store as they are, or scale to microseconds at 10 or 20 more bits | Scale, because Iceberg has no other unit; unscaled only where that would overflow |
| Key hash | Any fast hash, or XXH64 | XXH64, so that other engines can use the bloom filter. The filter indexes by the high 32 bits, so the bucket takes the low 32: otherwise a one-bucket file would use a fraction of its filter |

## Measurements

`DataFileBenchmark` in the format module's tests: thread CPU time, the median and range of 7 rounds, JDK 25 with G1
and huge pages, on a shared 32-thread AMD EPYC at a load average of 40 to 80. Shipments rows with 2% tombstones.

| Operation | ns a row | Goal |
|---|---|---|
| Write 500,000 rows | 124 (113 to 129) | 120 |
| Write and open 20,480 rows | 123 (118 to 148) | |
| Write and open 1,000 rows | 134 (128 to 174) | |
| Write and open 1 row | 11,100 (10,400 to 14,400) | |
| Scan 14 columns, cached | 33 (24 to 34) | 67 |
| Scan 14 columns, copied from memory and parsed | 43 (42 to 45) | |
| Scan 14 columns in 80-row ranges | 65 (63 to 65) | |
| Scan 2 columns | 5.3 (5.3 to 5.4) | 12.5 |
| Sort 40,000 keys: 64-bit; strings with a 24-byte common prefix | 15; 67 | |

A row takes 65.0 bytes, of which 24 are random doubles, 18 a random string and 2 the bloom filter. The largest part of
a write, in a profile, is dictionary building.

A second run, at a load average of about 110, wrote at 137, 146, 182 and 15,500 ns a row and scanned at 31, 39, 52 and 4.0.

Once, pyarrow 23.0.1 read 40 random files of all types with 1.58 million values equal and the field ids intact, and
polars 1.44.2 read the same files with the right row counts. The tests compare with parquet-java and DuckDB.

## Not done

- Strings that share a prefix are stored whole: a 33-byte key makes a row 97 bytes. `DELTA_BYTE_ARRAY` with restart
  points would recover most of that.
- Numbers with few distinct values over a wide range, such as prices held as doubles, get no dictionary.
- Pages of a column have equal row counts, so a short value next to a 16 MB one is loaded with it.
