# Manifests, the snapshot index and writer histories

**Problem.** A table publishes up to 10 snapshots a second under load, each with up to 1,024 bucket changes and 2,000 writer
commits. A new committer must load the state within the failover budget, and a lagging consumer can hold millions of snapshots.
The alternatives below were rejected by reasoning, not built.

| Decision | Rejected | Why |
|---|---|---|
| A manifest lists all manifests since its checkpoint | Only a parent pointer | A cold load would be up to 128 sequential reads instead of two rounds |
| A checkpoint is written concurrently and adopted by a later manifest | Writing it in the commit | It is the size of the whole state. One of an earlier epoch is discarded, since orphan collection may have deleted it |
| A checkpoint is due when the chain costs twice as much to read | A fixed interval | Large tables with small deltas would mostly write checkpoints |
| The adopting manifest holds the index roots and writer segments | Keeping them in the checkpoint | A follower reads one object per snapshot, and an old head needs no object that expiry deletes |
| An append-only index tree whose entries list the added objects | Reading retained manifests to find the live set | An hour of 140 KB manifests is 5 GB; the index took under 70 bytes a snapshot, without changelog files |
| Writer commits in size-tiered sorted segments | All writers in each checkpoint | 30 days of short-lived writers would be rewritten every few seconds. 100,000 such writers cost under 400 written bytes each, manifests included |

**Measurements.** 400 snapshots that each add a run to every bucket, about 17 runs a bucket, files in the page cache without
fsync, on a 32-core virtual machine at a load average of about 10. The load is of the longest chain, by a new `SnapshotLog`, and includes one writer lookup.

| | 256 buckets, 64 writers | 1,024 buckets, 2,000 writers |
|---|---|---|
| `writeSnapshot`, p50 and p99 | 1.1 and 7.3 ms | 4.5 and 28 ms |
| Bytes per snapshot: manifest, checkpoint, writers | 25, 15 and 2 KB | 142, 71 and 73 KB |
| Reads of a cold load | 15 | 13 |
| Cold load, after the first in the process | 10 to 39 ms | 14 to 56 ms |
| First load in a new JVM, three runs | 178 to 205 ms | 185 to 243 ms |

The first load hardly depends on the size, which points to class loading and interpretation. A worker that has followed any table has paid for that.

**A constraint that was nearly missed.** Expiry compares the old floor with the new one and ignores later snapshots, which is
correct only if the snapshots that name an object are consecutive. Small merges of several buckets share a file, and were at
first installable one by one: the file could be named, dropped, deleted and then named again. Deleting only below the orphan
floor would be safe without the constraint, but would keep minutes of compacted data on disk. Outputs that share a file are now
installed together or never. `SnapshotLog` cannot check this.

**Limit.** Writer segments are not merged beyond 128 MiB, about 2 million writers. Past that, the first commit of a new writer
reads one more block per segment.
