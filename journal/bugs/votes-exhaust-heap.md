# STOP-26: the votes of conditional commits were outside every budget

**Found by** independent testing of 0.2.0, in four forms.

| Symptom | Cause | Fix |
|---|---|---|
| 200 one-row commits on different bases of 4,096 buckets ended two of three nodes | `ConditionBases` kept all buckets of every base | `ChunkVoter` takes one base at a time, in ascending order, and only its written buckets. The chunk's reservation counts those states |
| So did 240 bases from before a rescale | It derived the split state of every bucket | The same. The commits now take 0.7 s |
| A conflicting commit of 560 MB ended a `1g` node | The limit of 4 MiB of changed keys applied to each chunk, until all had voted | Votes are combined in order as they finish |
| A conditional delete of 32 rows of 20 MB was always refused | Eight threads each held two rows without a reservation, and their reads refused each other | A step of `RowComparison` is a batch of rows or one key, and reserves its peak |

The steps reserve in the threads of a `ParallelLoop`. That cannot deadlock, since the thread that waits for them holds only its chunk's permits, for which no reservation waits.

**Cost.** Commits with different bases no longer share one search where a bucket is the same in those bases. Large rows are compared one after another on a small heap.

**Tests.** In `test_heap_budgets.py`: `test_votes_on_many_bases_from_before_a_rescale`, `test_refuses_a_conflicting_commit_whose_keys_exceed_the_heap`, `test_compares_large_rows_that_were_rewritten`.
