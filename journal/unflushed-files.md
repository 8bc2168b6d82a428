# Unflushed files: a deferred flush

## Problem

The main job wrote about 930 bytes a change, against a target of 700. Each snapshot stored its new rows twice: as after-images in the changelog file, and as a run.
The run was 81 of 325 bytes a change and replica, and merging later did not reduce the rest ([engine-costs.md](engine-costs.md)).

## Options

| Option | Outcome |
|---|---|
| One put with three objects | The design until now. It remains for large chunks and for other merge rules, whose changelog lacks versions and tombstones |
| A memtable for each bucket, flushed by a timer; a manifest lists runs and unflushed files | Not built. It needs a second kind of position, a second reader for scans, and flushed snapshots for Iceberg |
| **Slices name the changelog file** | Built. The resident file is the memtable, and the first merge is the flush. Runs, positions, backpressure and the rules of compaction are unchanged |

A node without the rows converts the file to Parquet in memory, so every reader stays as it was. The conversion is deterministic, which Iceberg needs.

## Results

`bench --profile rehearsal --nodes 4 --memory 2g --rows 4000000 --rate 25000 --buckets 64 --writers 16 --readers 10 --warmup 45 --duration 30 --seed 7`, which has
the full profile's load for each owner. Nodes and driver shared four cores of a machine with a load average of 40 to 160.

| | Three objects (b37cecd8) | Unflushed files (d458832a) | Three objects, later | With [dictionary codes](dictionary-codes.md) too |
|---|---|---|---|---|
| Written bytes a change | 856 | 651 | 842 | 634 |
| Changes per CPU-second | 18,539 | 21,805 | 27,623 | 26,280 |
| Of that the JIT compiler, ms a snapshot | 71 | 66 | 44 | 54 |
| Delivery p99, ms | 307 | 299 | 276 | 297 |

A quarter of the bytes are saved. **No gain in CPU was established**: the two pairs disagree, and a profile predicted only 6%. The first pair had a profiler attached,
and the last build also has unrelated changes. `peer` has 80,000 changes a snapshot, which exceed the size limit.
It wrote 163 and 162 bytes a change. Such a chunk was [later divided](engine-cpu-third-pass.md) into several files.

## Costs

- A cold lookup reads and converts each unflushed file of its bucket, where it read a footer and a filter. So the limit is 4 MiB of old and new rows, and less on
  a small node, so that the converted files of a bucket fit their cache together.
- An Iceberg manifest needs each file's size, and so converts every unflushed file of its snapshot. This was not timed on a large table.
- A tag or an idle table keeps the before-images in its unflushed files.

## Faults of the first draft

- It converted the file again for each range that its cache missed. A conversion now fills the page cache.
- Expiry left a file as an orphan if the floor snapshot still named it when the changelog floor passed. With equal retentions that is every file of the last
  merge interval, in each pass. The collector now deletes it with its last snapshot.
- A second version read the file on an I/O thread, in a lookup that must not block. The simulation hung on it.
