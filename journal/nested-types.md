# Times of day, UUIDs and nested columns

## Nested values are bytes inside a table

The engine finds a row by its position: before-images, lookups, row files and compaction all depend on it. Parquet's repetition
levels break that, and real nested columns would have added a third case to every kernel that existing types run through.

So a nested value is one canonical byte string from the gateway's decoder to its encoder, and the table treats it as binary. Each
part has a fixed-size slot, also when null. A varint encoding is smaller, but a megabyte of it can decode to 16, and all memory
bounds of the engine count stored bytes. Changelog files hold real Arrow lists, so streams still send stored buffers.

Iceberg engines read the stored data files, and need real groups. The alternatives were to rewrite files in the gateway on each
read, which breaks stable sizes and range reads, or to show engines a binary column, which nobody can query. A data file therefore
has each nested column twice. Tables without one pay nothing. The cost is in docs/performance.md.

## One unit for times

Iceberg has only microseconds, and DuckDB's `TIME` too, so other units are converted on the way in, exactly or not at all. Flink
holds milliseconds at any declared precision; the source fails on finer digits instead of dropping them.

## A UUID is keyed like a wide decimal

The first version encoded a UUID key as binary. Scans and lookups through the owner's cache passed, but `verify` failed: a data
file's key index derives the key encoding from the physical type, and took 16 fixed bytes for a decimal. Encoding UUIDs the same
way needs no change of the directory. The order of keys is internal; filters compare the bytes.

In Flink a UUID is `VARCHAR(36)`. As `STRING`, the connector could not tell it from text, and would have pushed down comparisons
with literals that the server refuses or orders differently, and would have found a bad value only after its checkpoint.
