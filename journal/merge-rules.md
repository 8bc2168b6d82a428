# Merge rules

## Problem

The shipments feed is late and partial, and billing needs sums. Three parts of the write path assumed that a key's new
row is its last incoming row: `ChangeResolver`, the spill files, which keep one row of a key, and large commits, whose
data files are written before their base is known. Tombstones had no values, and merges dropped them.

## Design

`RowMerger` turns each (key, commit) into one complete row or delete, and the unchanged last-write code then emits the
changelog. It plans once per row and builds by column, so a column that needs no merge is one plain copy. Last-write
tables never enter it. Spill files run the same planner without old rows and keep a delete and an upsert for each key.
That is exact for versions too: the rows that survive within a commit are its running maxima, and a stored version only
removes a prefix of them.

New rows can be far larger than the commit, so data is written step by step beside the changelog. Updating one integer in
10,000 rows of 100 KB took 4.1 s on a node of 6 GiB. The price is that a chunk has one changelog writer instead of
several, which is the likely cause of the 50 ms higher commit p99.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Overflow | Wrap: a wrong total. Saturate: wrong, and no later commit can correct it. Throw in the owner: the committer takes it for a failed worker, and every commit of the group fails | Refuse that commit |
| When a refusal is final | At once: it may rest on an earlier commit of the group that is itself refused, or on the stale base of a deposed committer, where the retry of a published sum overflows | Prepare it alone, then confirm the term. No later commit passes it, so a stream of bad commits cannot starve good ones |
| Tombstone lifetime | A duration: an event that is later than it wins silently. A floor on versions: exact, but somebody must raise it | No limit. The floor is the way to bound the space, and is not built |
| Equal versions | Later write wins: a repeated upsert revives a row that was deleted at its own version, as every `-D` of a copied changelog is | A delete beats upserts |
| Null in a partial update | Null means unchanged: no way to clear a column | The commit's schema names the columns. The other meaning is `last_non_null` |
| Column set | Per row: a hidden column through staging, spills and schema conversion | Per commit. The JSON import groups rows |
| Large commits | Redo a chunk if a key is stale: with a hot key, all of them. A second run for stale keys: breaks the bound of one run per snapshot | Prepare them as ordinary commits. Neither other option was built |

The last row is a known miss. Behind a 457 MiB commit, the slowest small commit took 0.28 s under last write, 2.49 s
under a version column and 2.13 s under aggregation (one run each, shared machine).

## Measurements

The figures of each rule are in docs/using/merge-rules.md. Last write gave 287, 317 and 341 thousand changes per CPU-second
before the change, and 288, 303 and 340 after it, alternately. I expected the extra copy of every row to cost about 10%;
it is below the noise of these 12-second runs.

## What the tests found

- A requested compaction never finished on a table with kept tombstones: the committer had its own copy of "fully merged".
  The table's property test passed, and a scenario on the simulated cluster timed out.
- My first overflow in the simulation was accepted, rightly: a later delete in the same commit discarded the rows.
- With the new seeds, a commit failed with `DATA_UNAVAILABLE` while it read its definition. It is now retryable.
- Reading the clients showed two silent errors. The JSON import and Python's lists of dicts turned a missing field into
  a null, which a partial update would store, and both dropped the version of a delete.
