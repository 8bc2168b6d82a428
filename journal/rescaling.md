# Rescaling

A table could never have more owners than its first bucket count. The goal: more buckets while all clients continue, with valid positions, tags and Iceberg view,
a resumption after any crash, and no commit that waits over 1 s.

## The contract

- The count only grows, by powers of two. Buckets are hash ranges, so b becomes 2b and 2b + 1.
- A bucket number without a count means the count at creation, for ever. Clients of 0.1.0 cache that count, and Flink state and follow positions store such numbers.
  They stay right without any change, and no reader needs a lineage. The price: a Flink source's parallelism does not grow.
- A request can name a finer count only for snapshots that have it. So no changelog row is ever hashed again on a read.
- A commit that has spilled before a doubling is refused as retryable. Its files are sorted by the former buckets, and reading a half's key range
  would read the parent's, up to the whole commit for each chunk after several doublings. Commits in memory are converted when they are fetched.

## Options

None but the last was built, so these are arguments and not measurements.

| Option | Why not |
|---|---|
| Copy to a new table and switch the name | Snapshot ids, consumers and tags do not carry over |
| A compaction with two outputs for every bucket, installed by one snapshot | All buckets must be ready at once, but each gets a run every 200 ms. Finished outputs would wait in the owners' memory for the slowest bucket, and a crash would lose them. The young runs would be split while commits wait |
| Split one bucket at a time | Every array that is indexed by bucket, in servers and clients, would become a tree |
| Share the files, and mask the sibling's rows by position lists | The lists must exist before the switch, also for the youngest runs: the same race |
| **Share the files, and give each slice a hash range** | Chosen |

The switch reads and writes no data, so it costs what an alteration costs. Commits and lookups search by key and need no change. What remains to be done is visible
in the snapshot, so there is no job state and nothing to recover. The same function splits the base of a conditional commit in memory.

A restore first did the same with its target, and so read each old file once for every current bucket: with 1 million rows, 6.4 to 6.9 s after a rescale from 2 to 256 buckets,
against 1.0 to 1.2 s in a table created with 256. It now scans the buckets that each snapshot has, and finds the other one's rows by key:
1.5 to 2.5 s, against 1.7 to 3.6 s for the table created with 256 in the same later run.

A jump by a factor k would make scans read each file k times until it is rewritten, and multiply the slices in a checkpoint by k. So the count doubles, and waits for the
rewrite each time. That writes the table log2(k) times.

## Row counts

A half's row count is unknown at the switch, but `describe_table`, Iceberg and the planner need exact figures. An estimate that is never corrected would break
`isFullyMerged`, which compares the count with the stored rows. A correction by one half would make the total wrong until the other follows, on another owner.
So `liveRowCount` stays the number of unmarked rows, foreign ones included, and becomes exact by itself. A signed adjustment keeps the table's total exact at all times.

## Measurement

Three nodes of 2 GiB and the Python client shared four cores of a busy machine. The table had 6 million rows of nine 8-byte columns (407 MB of data files) in 2 buckets.
One writer committed 500 random keys, with pauses of 100 ms. One run, with 8 s before each doubling:

| Buckets | Duration | Commit median | Longest commit | Longest in the 8 s before |
|---|---|---|---|---|
| 2 to 4 | 4.8 s | 74 ms | 312 ms | 52 ms |
| 4 to 8 | 3.4 s | 76 ms | 177 ms | 61 ms |
| 8 to 16 | 3.3 s | 84 ms | 185 ms | 58 ms |
| 16 to 32 | 2.8 s | 49 ms | 170 ms | 58 ms |

Not measured: a table larger than memory, a saturated cluster, and many machines. The halves' files get new placement keys, so most buckets change their owner after a doubling.

## Defects that reading the code found

| Assumption | Consequence without the fix |
|---|---|
| A slice id occurs in one bucket | A large commit kept positions in a slice that its bucket had replaced, while the sibling still had it |
| The inputs of a cancelled merge that its bucket no longer has are dead | The switch would have emptied the owners' caches |
| Iceberg can apply the slices of a file one after another | The second half would have masked the first one's rows |
| Small merges never queue for long | All small runs of all buckets are due at once, ahead of the merges that keep commits from being delayed. `SharedRewriteBudget` bounds them |
