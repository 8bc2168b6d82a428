# STOP-31: a merge or a TTL pass that did not fit on the disks repeated for ever

## Symptom

In independent testing of 0.2.0, 544 MB of rows on a disk of 1 GiB were compacted, or expired. Another table then refused commits for 479 of 480 s,
or 408 of 420 s.

## Cause

The output of a failed merge or prepare stayed until orphan collection, and the same work began again at once. The request to compact outlived its client.

## Fix

- A large merge without a result deletes its files. If the disks were full, `MergeSizeLimit` allows only merges of half its size for 2 to 30 minutes, and a
  request to compact fails once nothing else remains of it.
- A TTL pass has small commits, and ends after one full commit while the disks have less than twice their reserve. It does not stop altogether there,
  because expiry is what frees the disks in the end.
- A client's delete of the same rows left its changelog too, and another table refused commits for all of the 40 s observed. So a table collects its orphans as soon as
  the disks are at the reserve, and a failed large commit no longer holds the orphan floor. A client that repeats such a commit fills the disks again each time.
- The gauge `postponed_jobs` and the problem of that name show both.

In one run each, the other table then had no refusal. All 8,000 rows expired within 15 s, and `compact` failed after 7 s.

## A regression of this fix

A tester of the fix found that the limit also throttled a table in a steady state: one commit for each pass, with a delay that doubled to 5 minutes. A writer of 2 MB/s
then filled a disk that had between one and two reserves free. A pass may now also delete as many rows as the table has gained since the previous one, and the delay
does not grow while the table does. `keepsUpWithWritersOnLowDisks` shows it.
Its cost: after a load of 544 MB of expired rows between two passes, on a disk of 1 GiB, another table got `BACKPRESSURE` for 6 s in 2 of 4 runs.

## A second regression: the merge delay outlasted the full disk

A tester of the fix filled a disk with an unrelated file for 20 s during a merge. With 1.6 GiB of 2 GiB free again, commits of 6 MB got `BACKPRESSURE` for 91 s; 0.2.0 refused none.
The halved limit also applied to urgent merges, so no two runs fitted, and the bucket stayed at `max_sorted_runs` until the delay ended.

A bucket that delays commits, and has no other compaction, now merges its smallest adjacent pair whatever the limit. That merge has its own delay of 1 to 15 s after a failure.
Ending the long delay by the free space was not chosen: an owner knows only whether a node is below its reserve, and that also ends when the failed merge deletes its own files.
The costs: until the long delay ends, such a bucket merges pairs, which rewrites more bytes and keeps commits paced; and a pair that does not fit passes through the reserve every 15 s.

`resumesCommitsOnceOtherDataLeavesTheDisks` failed without the fix, and `delaysTheSmallestMergeOfABucketWhileItDoesNotFit` bounds the attempts.
The tester's script then had no refusal, and the script of the failed merge still passed, in one run each.
The tests had come to count only Parquet files as leftovers. They count changelog and position files again, and `freesTheChangelogOfADeleteThatFillsTheDisks` has a commit that writes a changelog.

## Alternatives

- Comparing a merge's output with the free space first: the output is unknown before the layout is chosen, and spares take copies from full replicas.
  An overestimate would forbid a merge for good.
- Ending every merge at the reserve would forbid those that the reserve exists for.

## Cost

Each attempt of a merge still passes through the reserve once, during which commits wait. After space is freed, `table compact` fails until the delay ends.

## Test

`DiskSpaceScenarioTest`. A first version limited the simulated disks, and failed for its own reasons: they count the capacity of their arrays, so the
disks were already full. It now reports the space through an interceptor.
