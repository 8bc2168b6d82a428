# Exact import

## Problem

Imports changed values without an error. A corpus of one Parquet file for each type, unit and encoding, and snapshots of
one PostgreSQL table under five of Debezium's time precision modes, showed where.

## Parquet

DuckDB converts to its own types before the import sees a value.

| Input | DuckDB 2.0 returned |
|---|---|
| Decimal above 38 digits | A double |
| INT96 | Microseconds, cut |
| Millisecond timestamps | Microseconds, and an error at the limits |
| `BYTE_STREAM_SPLIT` on fixed-length values, as pyarrow writes decimals | An error |

| Option | Result |
|---|---|
| Keep DuckDB, read the footer and refuse those columns | Not built: it cannot read the last row of the table |
| parquet-java | Not built: its file reader needs Hadoop's client libraries |
| The reader of the table's own data files | Not built: it has only the encodings that the table writes |
| Hardwood, 1.8 MB, which returns physical values | Chosen. Its column API is marked experimental, so the tests cover each type and encoding |

Hardwood also writes the export, so nanoseconds keep their time zone. It drops an invalid annotation with a warning,
which would read a decimal without its scale, so the import compares the footer and refuses.

## Numbers

The rule was "at most 17 digits is a double". Inference now asks whether the double prints as the same number. I first
considered "the double rounded to the text's digits gives the text", which keeps `%.17g` files as doubles, but
`562949953421312.12` passes it and prints as `562949953421312.1`. A declared `double` column uses that weaker rule, since
the user chose the type and `0.10000000000000001` is that double.

Printing each value made a CSV import with one column of 17-digit numbers slower: 5.96, 5.79 and 6.01 s against 5.90, 5.01
and 5.48 s. One fused multiply-add decides most values without printing; alone it gave 4.41, 4.52 and 3.65 s against 3.73,
4.22 and 3.63 s. Scanning integers once in the survey removed the rest.

## Debezium

| Gap | Options | Choice |
|---|---|---|
| A truncate of one of several merged tables | Remember the keys of each source: unbounded, and lost at a restart. A source column: changes the user's schema | Refuse, after committing the earlier events |
| `ZonedTimestamp` names no unit | Always nanoseconds: refuses the common 9999-12-31. Always microseconds: refuses SQL Server | By the first events, else by the connector |

## A failed import

Creating the table only after the first batch converts would still leave it behind when the server refuses that batch.
The import drops its table instead, if the latest snapshot is still 0. At first the check and the drop were two
calls, which would drop another writer's commit between them. The coordinator now compares the head in the drop's own log entry.

## Speed

The whole command, creating its table on one local node, alternately on 4 shared cores, in seconds:

| Input | Before | After |
|---|---|---|
| CSV, a million rows of 9 columns | 3.70, 4.43, 3.59, 4.02, 3.63, 4.00 | 3.93, 3.85, 4.30, 3.89, 3.75, 3.88 |
| The same as Parquet | 3.42, 3.47, 3.80 | 3.60, 3.50, 3.65 |
| 400,000 of them as JSON Lines | 5.14, 4.16, 5.03 | 4.87, 4.09, 4.03 |
| 240,000 change events with schemas | 4.44, 4.19, 4.62 | 3.98, 4.14, 4.05 |
| Export of the million rows to Parquet | 3.49, 3.86, 4.09 | 3.78, 4.10, 4.43 |

## Apostrophes before formulas

An export writes `=1` as `'=1`, and the import removed that apostrophe from every CSV file, also where it was data.

| Option | Result |
|---|---|
| Keep it unless the file is marked | Earlier exports, and exports that a spreadsheet has saved, would silently gain apostrophes |
| An invisible character after each apostrophe | Survives a spreadsheet, but every other consumer gets it too |
| A byte-order mark, a comment line or an escaped first name | Changes the header for other parsers |
| **Needless quotes around one name, and a refusal without them** | Parsers read the same header. Only a file with an escape is marked, which costs one copy of it |

A header of one column is then wholly quoted, like that of a program that quotes all strings. There only an unquoted value
proves an export, so a file with a quoted escape also omits its last line ending. One CRLF among LFs was the first idea; DuckDB refuses such a file.
