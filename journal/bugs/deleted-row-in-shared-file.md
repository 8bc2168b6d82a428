# ACCESS-6: a deleted row survived `table compact`

After one commit to 16 buckets, a delete and `table compact`, the S3 port still served the row in a file of the latest snapshot.

**Cause.** The compaction merged only the deleted key's bucket. The other 15 kept the shared file, with that bucket's replaced slice in it.

Reading showed a second way. Beside commits, a bucket counted as compacted once the run ids of the start were gone. A merge that began before the delete
and a separate merge of the tombstone's run satisfy that, and leave the row. The simulated scenarios did not produce this order; `StartRunsTest` does.

| Option | Result |
|---|---|
| Rewrite every file of the start | A one-row delete, or a bulk load in key order, copies the whole table. Misses the outputs of running merges. Not built |
| Let each owner find the partly live files | An owner does not see other owners' buckets, so it would take every file that they share for one. Not built |
| Let the committer name them once all buckets are merged | Chosen. The set is fixed at that moment, so the request ends under load. Moving all slices of a file makes no other file partly live |

For the second way, the committer follows which runs descend from those of the start, and waits until they are one.

One node on three cores, seven `int64` columns, 16 buckets; three consecutive compactions in one process for each version:

| `table compact` | 0.1.0 | 0.2.0 |
|---|---|---|
| 100,000 rows, after one delete | 0.03 to 0.04 s, row left | 0.06 to 0.09 s |
| 5 million rows, after one delete | 0.05 to 0.06 s | 0.06 to 0.08 s |
| 5 million rows, beside a writer | 1.21 to 1.22 s | 1.43 to 1.47 s |

**A wrong guess.** Under a version column, the remaining tombstone appeared to keep the deleted value. It holds the key and the version, and its other values
are copies of a live row's in that file, which in that trial were all equal. When that row is deleted, the whole file is replaced.

**Tests.** `FullCompactionScenarioTest`, `StartRunsTest`.
