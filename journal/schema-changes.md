# Schema changes

**Problem.** The definition was fixed at creation, in the coordinator, and every role cached it for ever. Data and changelog
files already had field ids. The alternatives below were rejected by reasoning, not built.

| Decision | Rejected | Why |
|---|---|---|
| An alteration is a commit with a snapshot to itself | A command of the coordinator | It needs an order among commits. As a commit it gets fencing, `COMMIT_UNKNOWN` and idempotent retries from existing code |
| The committer applies the changes to its head | The gateway computes the new definition, with compare-and-set | A retry after a lost reply would fail validation ("column exists") before it could be recognized |
| A schema is named by a snapshot id, and the definition holds an undo log of column changes | Schema ids with a table of whole schemas | Readers already have a snapshot id. The head describes every changelog position, also below the snapshot floor, in space proportional to the changes |
| Rows are hashed in their writer's schema, and converted when staged, or when fetched if the table changed meanwhile | Refusing commits staged before the change | Every pipelined writer would fail, and a retry would need new rows under the same sequence, whose hash differs after a drop |
| Old names resolve only with an explicit `schema_snapshot_id` | Choosing the newest schema that fits the names | A misspelled or dropped column would be discarded silently |
| A stream ends with `SCHEMA_CHANGED` after a marker, and clients reopen it | A second schema message; a stream that keeps its first schema | An Arrow stream has one schema. A fixed schema would give null before-images for a dropped column, which corrupts retractions |
| A large commit is prepared again after an alteration | Holding the alteration back; converting early chunks | The wait can be minutes, and the case is too rare for more code |
| A decimal's scale is fixed | Rescaling on read | Iceberg has no such promotion, so its readers would misread the old files |

**Found on the way.**

- The content hash depended on the schema, so a job that restarted after an added column would have got `SEQUENCE_REUSED` for
  its replay. It now skips nulls of added columns, and hashes floats as doubles and wide decimals like narrow ones.
- Raising `writer_retention` would have revived expired writers that were still in a segment, and refused their restart
  at sequence 1. The definition keeps the cutoff at its alteration.
- Every memory budget went by stored or staged size, which added columns multiply: a commit of 16 MB in 2 columns is 8 GB in 1,000.
  The first version converted only at the fetch. Now staging converts in parts, the committer refuses a call that began before the
  columns doubled, and scans, merges and streams size their batches by the current column count.
- `verify` folded an old scan with new changes. A scan can now be read in a later schema.
- Spark and PyIceberg read all widenings. Trino 483 fails a filter on a float that became a double, with "Corrupted
  statistics" (https://github.com/trinodb/trino/issues/30544). A full compaction did not cure it, because it keeps large slices and
  single runs, which also kept dropped values on disk for ever. Slices now record their schema, and a full compaction rewrites
  outdated ones. The silent Bloom filter error in the same report does not arise: files offer no filter for 32-bit keys.

**Checks.** 220 simulation seeds with 5,663 column changes under faults had no failure. Four planted defects are each
detected: no conversion at the fetch, no restart of a large commit, no writer cutoff, and no change of kind in a filter. The second
and third passed their first tests, which were then corrected: the small commit shared no key with the large one, and the
writer restarted before the alteration.

**Cost.** `benchmarks/stream_filters.py`, 2 million rows of 20 columns, commits of 20,000 rows from a writer of the earlier
schema, on three shared cores. Twelve alterations took 14 to 57 ms each. The first commit after one took 1.3 to 3.4 times
the median, probably because decoded young files are cached by schema and are read again. The median of the next 20 was 7% lower to 23% higher than before.
