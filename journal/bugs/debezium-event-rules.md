# Debezium: refuse what the events do not determine

## Problem

Five silent errors remained: a key change around a snapshot took another row's TOAST value; an update erased a geometry, `varbit` or `numeric` (LOSS-16);
`SET id = id + 1` on a deferrable key lost all rows but one (LOSS-17); a new snapshot kept deleted rows (WRONG-29); and skipped events went unchecked beyond 500,000 keys.
This entry replaces the mechanisms of the other `debezium-*.md` entries on key changes.

## What Debezium 3.7.1 sends on PostgreSQL 15

| Case | Event |
|---|---|
| Unchanged `text`, `xml`, `tsvector`, `hstore`, `date[]`; `bytea` as bytes or hex; `numeric` as a string | A placeholder |
| Unchanged `varbit`, `polygon`, `path`, `oid[]`, a domain over `integer[]`; `bytea` as base64; `numeric` as precise or double; `date[]` as isostring | Null. With a column default, the double was that default |
| A delete under the default identity | `before` has the default of a `NOT NULL` column, so it looks like a whole row |
| A filtered blocking snapshot | The markers `first` and `last` of a whole one. Its `sequence` starts with null too until a commit has been streamed |

I had expected `integer[]` to be safe, and the null in `sequence` to identify an initial snapshot. Both were wrong.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| A key change with an unavailable value | Copying from the old key, which needed `SnapshotRows`, `SeenEvents` and a comparison of skipped events, and still guessed | Refuse. Each key then depends only on its own events |
| Which nulls are ambiguous | All: it refuses every `SET x = NULL` under the default identity | Those of a type without a placeholder, if the stored value can exceed 24 bytes |
| A delete whose before-image differs from the row | Skipping it loses deletes after `ADD COLUMN ... DEFAULT`, and refusing stops them. Neither sees a shift of rows that differ only in their keys | Compare it with the rows that this transaction's inserts displaced. Each insert costs a lookup |
| Where a snapshot's keys are kept | Memory or a local file does not survive a kill or a move. Truncating first empties the table for readers, and for good if the snapshot is partial | The changelog, which has an update even for an identical row. Passes of 2 million key hashes compare it with a scan |
| A replay from before such a snapshot or shift | Applying it brings deleted keys back. Deleting again lets an old snapshot alone remove later rows | One stored barrier, through which events are skipped |

## Not determined by any event

The first version accepted these inputs, and was silently wrong for one of their two readings.

| Input | Rejected | Chosen |
|---|---|---|
| An insert that equals the stored row, and then a delete of its key | One flag for "this transaction changed a key": `d(1) c(2) c(5) d(5)` on a loaded table kept 5, and `c(1) d(1) c(2)` lost 1. Trusting every key change's insert: `1 -> 2 -> 3` on a table loaded with 2 keeps 2 | Each displaced row records its evidence. Two equal rows are separate only if the key change's delete found its row, or an update told them apart. Otherwise the delete is refused |
| A snapshot that lacks a stored key | Deleting after an initial PostgreSQL snapshot, and watching the signal table: neither a `SELECT` override nor Kafka's partitions show in an event | No snapshot proves itself complete. Refuse unless `--missing-keys` is given |
| A null for a double | Refusing only doubles with many digits: `0.1000000000000000055511151231257827` is stored as `0.1` | Refuse unless the schema or `--decimal-mode` excludes the double mode. This also stops a `float8` that was set to null, whose event is the same |
| A default in an event without a schema | Refusing every changed double or binary value stops most ordinary streams | Refuse a short value that replaces a long one. A long default still passes |
| A key change across partitions | Refusing every late insert with a null stops every partitioned topic | Match the halves by transaction and LSN in memory. A position of 1 KiB cannot hold them, so a restart between the halves still passes. Deletes with nulls are looked up again, 512 at a time; that cost was not measured |

An empty table's snapshot has no event, so it is a limit of the contract.

## Replays that end early, and halves in different imports

Removing `SeenEvents` was a regression: an input that ended inside a replay left earlier values and exited with 0. A log position cannot tell a repeated event from a late one.

| Option | Result |
|---|---|
| Skip every event before the position | Loses the late events of other partitions |
| Refuse every input that ends before the position | Refuses most inputs from several partitions |
| Search the table's changelog for the event's row | A commit merges a key's changes, so absence proves nothing |
| Chosen: `ReplayTracker` holds hashes of this import's events, and the position has that of the last new event | Exact within an import. An older event is applied, and refused at the end of the input only if it changed a row and the replay has not completed |

Once an older event is applied, the remembered ones must be applied again too, since it can have undone them.
The last row of a repeated snapshot first became "the last event", after which no replay of the following events could complete. It now must change its row.
A late event that an import reads alone is the same input as the start of a replay, so two tests that expected exit code 0 for it now expect the error and the right rows.

For a key change across imports, the position has two column masks in place of the halves. A late half that fits the opposite mask is refused, unless a replay in log order completes.
A long base64 decimal is now refused as a possible default too. Doubles and long binary values are not: that would refuse every update of such a column in events without schemas.

The import's user CPU time for 150,000 inserts and 150,000 updates, alternately, on four cores of a busy machine:

| Event hash | Without the tracker | With it |
|---|---|---|
| MD5 of JSON | 14.2, 17.0, 15.8 s | 21.4, 21.9, 21.5 s |
| XXH64, chosen | 12.3, 14.4, 16.7 s | 14.2, 16.0, 12.5 s |

## Replays beside other partitions

"The replay has reached the last event, or a new one" holds for one partition only. Another partition can deliver either while the replay is incomplete, and the same rule accepted the late half of a key change.

| Option | Result |
|---|---|
| End a replay only at the last event, unless events were ever out of order | An earlier import can have read its partitions in log order |
| A set of the changed keys with their former rows | Exact, but a position of 1 KiB cannot carry it to the next import |
| Chosen: the sum of the row hashes that possibly repeated events write, minus those that they replace | One number. It returns to 0 exactly when the replay is complete, in any order of the partitions |

A repeated truncate or deleting snapshot is not in the sum. Both need one partition, so the old rule ends those replays.
Late events never return the sum to 0, so three kinds of ordinary input needed evidence that they are new. A partition that lags within one import: older hashes stay in sorted arrays, 64 MB for 4 million events.
MySQL's times, which have a resolution of seconds and can decrease: the position has the greatest log offset. The rest of an interrupted snapshot: it counts only if a change has followed its rows.
Late events across imports remain undetermined, and exit with 1.
On four busy cores, alternately, a replay of 200,000 events took 25.7 and 27.8 s of user CPU time, against 20.3 and 18.7 s without the sum. Their first import took 14.1 s against 15.1 s, once each.

Defaults without schemas remain too. Their event equals that of `SET price = 2.25`, so a refusal would stop every update of a double or of a long binary value under the default identity.

## Cost

One node and the import shared three cores of a busy machine. Times include the start-up.

| Input, 4 columns | 0.1.0 | Now |
|---|---|---|
| 300,000 inserts, alternately | 5.7, 4.6, 5.1 s | 4.7, 4.0, 4.3 s. Commits now overlap with parsing; the lookups were not timed apart |
| A shift of those 300,000 keys | Wrong | 13.7 s |
| A snapshot of 3 million rows into an empty table | Not run | 25.4 s |
| A second one that lacks 300,000 of them | Wrong | 28.7 s |

The first version looked up the row of every delete with a null, which can be far larger than its event, and none for a displaced key in a later batch, which lost a delete in a replay.

## Tests

`DebeziumPostgresTest` runs Debezium on PostgreSQL and compares with the source table. Build with `bin/test -Pengines -pl :foldlake-engine-debezium`, and pass
`-DpostgresProgramDirectory=/usr/lib/postgresql/15/bin`. `DebeziumReplayTest` and `DebeziumSnapshotTest` interrupt and repeat a model's events at every point.
