# The Flink connector

The connector had to be exact under every merge rule, sums included, through failures, rescaling and restores, and reach
1 million changes/s in the source and 500,000 in the sink, each for one task slot.

## When the sink commits

| Option | Why it was or was not chosen |
|---|---|
| Commit at once, flush at checkpoints | Lowest lag, and what most upsert sinks do. A replay adds to a sum twice. Even under last write, a key that only the failed attempt emitted stays for ever, as when a mini-batch of the replay cancels an insert against its delete |
| Commit at once, undo from the changelog on restore | Readers see rows that are later retracted, and the undo is wrong beside another writer of the key |
| Stage rows on the server, commit at the checkpoint | Gateways hold nothing durable. It needs a new durable object with its own retention |
| **Keep the rows in the checkpoint, commit when it completes** | Chosen. No server change; it costs one more copy of the rows and one checkpoint of lag |

Only the last was built, so the others have no numbers.

Flink's `SupportsCommitter` keeps committables in managed state, on the heap: 500,000 rows/s and a one-minute interval are
4 GB. So the sink is an operator that writes Arrow batches to a local file and streams it into raw operator state.

One committer for the whole job would make each checkpoint atomic and rescaling trivial, but all rows would pass one task and one
gateway stream. Each subtask therefore has its own writer id, and a checkpoint is not atomic.

## Telling what was committed

Writer sequences alone are not enough: the server remembers 64, and a checkpoint can have thousands of commits. Each commit stores the
source position `run/checkpoint/batch`. A restored subtask fences the writer, reads the position and skips through it.

The first idea for detecting an older checkpoint was to compare each restored writer's position with its own state. It misses:

- **Writers that the checkpoint does not know.** Restore checkpoint 5 with more subtasks, let only a new one commit, and restore 5
  again. So a registry writer stores the highest parallelism, and every subtask checks all writers before it commits anything.
- **Forks.** Two runs from checkpoint 5 both have a checkpoint 6. So the state has the last checkpoint id of every ancestor run, and
  a position outside that history is a conflict.

That history is broadcast state. Union state was the obvious choice, but Flink fails checkpoints once some subtasks of an operator
with union state have finished, which happens when there are more subtasks than buckets.

After downscaling and upscaling, one subtask recovers the old rows of a writer id that another subtask now owns. They would fence each
other, so a subtask opens its own writer only at its first commit, which follows a checkpoint and so every subtask's recovery.

An exact rollback to an older checkpoint (`restore_table`, then the checkpoint's rows) was considered and not built. Subtasks commit
independently, so no snapshot need equal a checkpoint, and the rollback would undo other writers. The job fails instead, and
`sink.allow-replay` is there for tables without a sum.

The kill test found one bug. A cancellation interrupted a file write, which closed the channel; closing the Arrow writer then threw,
and Flink treats an exception from `close` as fatal for the whole task manager.

## The source's position

Changes do not name their bucket, and a stream for each bucket would multiply the gateway's work. A row offset in a stream of several
buckets cannot be divided when the job is rescaled. So a reader emits a snapshot's changes in one call, and a split is a bucket and a
snapshot id. Scans are by bucket and ordered, so they have a row offset.

The scanned snapshot has to outlive a 30 s `snapshot_retention`. A tag needs admin rights to delete and leaks for ever when a client
is killed, so the coordinator's leased pins became the actions `pin_snapshot` and `unpin_snapshot`.

A bounded stream that ends at a snapshot was the first plan for `--verify`. Flink records a finished source in the checkpoint and
never starts it again, so the job could not have continued. `scan.stop-snapshot-id` idles instead.

## Speed

All figures are for one slot, on a machine at a load average of 40 to 250, so wall-clock rates vary by a factor of two.

The first source converted row by row with Flink's `BinaryRowWriter` and copied each row. Conversion was about 75% of the fetch
thread's samples: a virtual call for each value, Arrow's checks on each access, an array for each string and three objects for each row.
`ColumnEncoder` fills blocks of 256 rows by column, and rows are views of a block. A test compares its bytes with Flink's writer.

| One cold run each, 4 million rows, with the profiler | By row | By column |
|---|---|---|
| Changes a second, 14 columns | 289,000 | 514,000 |
| Changes a second, 4 columns | 945,000 | 1,469,000 |
| Source and sink | 192,000 | 381,000 |
| Samples of the fetch thread | 3,054 | 1,422 |

Half of the fetch thread is now zstd, so it is the source's limit for wide rows; decompressing on a further thread was not tried.
`pipeline.object-reuse` removes Flink's copies of each row between chained operators, but gave no gain outside the noise (640,000 to
880,000 changes/s with it, 630,000 to 780,000 without, 8 million rows).

In the sink, 29% of the task thread's samples were in the UTF-8 check that followed a copy of each string. Checking the string in its
row's array took that thread from 0.79 to 0.62 samples for each sample of the fetch thread. Copies went from 230,000 to 390,000 rows/s
to 440,000 to 1,020,000, but the table was half the size and the machine's load differed, so most of that is not this change.

## The billing example

4 million shipments, about 1 million customers, 100,000 changes/s, three nodes and the job on one shared machine, checkpoints every 500 ms.
Each row is one run, with the range of its three windows of 20 s.

| Job | Lag p50 | Lag p99 |
|---|---|---|
| Heap state | 1.4 to 1.8 s | 2.0 to 2.5 s |
| Heap state, `scan.skip-unchanged-updates` | 1.3 to 1.4 s | 1.9 to 2.1 s |
| RocksDB with incremental checkpoints, and that option | 0.4 to 0.6 s | 0.7 to 1.3 s |

The guess was that the 88% of updates that change no charge caused the lag. The profile showed three quarters of the job's samples in
serializing 100 MB of heap state for every checkpoint. Skipping those updates matters because it makes RocksDB's slower access affordable.
