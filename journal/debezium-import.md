# Debezium import

## Problem

Debezium's JSON is not self-contained. A run of Debezium 3.7.1 on PostgreSQL 15 showed three gaps.

| Gap | Options | Choice |
|---|---|---|
| An update has a placeholder for each unchanged TOAST value, in a different form for text, `bytea`, text arrays and integer arrays | Partial update: its column set is per commit, and it cannot serve a key change. Require `REPLICA IDENTITY FULL`: the default would store placeholders | Look the row up |
| A key change is a delete and then an insert with placeholders, so the values are in a row that is already gone | Hold a trailing delete back: a slow pipe would not commit it | Read the row before committing a batch that ends with a delete |
| Without a schema, `"1234"` is a number or base64, and a timestamp has no unit | Assume Debezium's defaults: silently wrong for `timestamp(3)` in a microsecond column | Refuse until a value of the column is unambiguous |

I first meant to use the LSN as a version column, so that redelivered events would be ignored. A transaction that is open
during the snapshot has changes below the snapshot's LSN, which would lose, so the import accepts only last write.

Values are decoded to text and go through the converter of CSV and JSON Lines, which already checks ranges and names
lines. The schema is 85% of a line with an envelope; it is parsed once and recognized by its text.

## Speed

A profile showed 70% of the samples on the thread that decodes and converts, with only JSON parsing in parallel. Decoding
in parallel too took 300,000 events from 8.2, 9.4 and 9.5 s to 6.5, 8.1 and 8.1 s, alternately, at a load average near
100 on 32 cores. CPU time stayed at about 35 s, over 100 µs an event with warm-up, so this is far from any limit. The next
step would be to decode from the token stream into Arrow, without a tree and without text. It is not done, and no run on
an idle machine exists.

## Truncates across imports

A truncate deleted the rows that an earlier import had merged in from another source table. The table must remember its sources.
A table option would need the right `admin`. A commit of its own would leave an empty table behind a failed first import. So the
first batch of a source goes through the writer `debezium-import`, whose position names the source, or says that there are several.
That happens at most twice for a table. Imports by releases without this record left no trace, so their sources stay unknown.

## Decimals without a schema

`"BNI="` is 1234 unscaled, whatever the source's scale, so no value can confirm the column's scale. A column with another
scale was wrong by a power of ten. The import now refuses base64 without a schema until `--decimal-mode precise` states the scale,
and the error shows the number that it would store.
