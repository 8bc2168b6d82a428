# Conditional commits and row TTL

A correction was a query followed by an upsert. Repricing 500,000 live rows that way reverted 500 concurrent updates and brought back 14 deleted rows.

## Where the condition is checked

Only the last option was built. The others were rejected by reasoning.

| Option | Assessment |
|---|---|
| Inside the prepare | No further call, but each conflict discards the prepare of the whole group and its successors |
| On the gateway, by lookups in both snapshots | Moves every row twice over the network, while the table waits |
| Against the changelog since the base | The cost follows the table's write rate and the base's age, also for one key |
| A vote of the owners before the prepare | One more call, and no overlap with the preceding round. Conditional commits come first in their group, so the vote fetches no other rows |

An owner searches only the slices that one of the two bucket states lacks, and reads rows only for the keys found there.
Two conditional commits of one key cannot both be judged by the head. Failing the later one would be wrong when the earlier one writes an equal row, so it moves to the next group.

The history stores the base beside the content hash, not inside it: a repetition after a dropped column is matched by column checksums, which would bypass a base in the hash.

## A retry that cannot lose

A statement on a key that changes in every snapshot would conflict for ever. `RetryGate`, which already held writers for a restore, now does so after a conflict, for a time that the caller chooses.
Waiting commits are published between two holds. The retry stages all its rows again, so a large one needs a hold of over 1 s. Replacing only the conflicting rows of a prepared large commit is not built.

## Row TTL

A filter in compaction would emit no before-images, so a pass scans on the owners and commits conditional deletes. Those also require an unchanged definition; otherwise a pass would go on deleting after `row_ttl=none` had returned.
The cutoff is the wall-clock time of the cluster time `row_ttl` ago, so clocks that jump forward delete nothing early.
In the first version, an idle table never woke for its rows after a restart, because the expiry time of its snapshots replaced that of its rows.

## Measurements

Three nodes of 2 GiB and the client shared three cores of a busy machine. The Python table had 2 million rows of 12 columns, the Java table 1 million of 2. Plain and conditional commits alternated.

| Commit, with a base before the head | Plain, ms | Conditional, ms |
|---|---|---|
| Python, 1 row: median and maximum of 100 | 25.5, 51 | 30.9, 84. With the head as base 26.1, 60; a conflict 21.5, 57 |
| Python, 10,000 rows | 157, 51, 39 | 144, 83, 69 |
| Python, 1 million rows | 1,940, 1,555, 1,422 | 2,292, 1,689, 1,449 |
| The slowest small commit beside that one | 162, 241, 113 | 665, 301, 208 |
| Java, 1 row: median and maximum of 150 | 26.3, 195 | 27.5, 69 |
| Java, 1 million rows: median and maximum of 5 | 476, 901 | 878, 1,503 |

One scheduled pass deleted 200,000 of the 2 million rows in 0.9 s. Meanwhile the median small commit took 101 ms instead of 20 ms.
`foldlake table expire` took 1.6 s for as many, with the start of its JVM. Delivery latency under the `host` load was not measured.
