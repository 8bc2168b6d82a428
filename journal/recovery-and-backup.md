# Recovery without coordinators, and backups

## The problem

The head of a table exists only in the Raft log. The files hold everything else, but also manifests that were written and never
published. Without the log, something has to tell those apart, and name the tables.

## Finding the head

| Option | Cost | Outcome |
|---|---|---|
| Write a head object after each head update | A third round of puts in every commit, or a head that lags | Not built: it taxes the main job for a rare event |
| Take the head of a periodic catalog copy | None | Loses up to 10 s of acknowledged commits, and readers would have seen snapshot ids that get other content |
| Take the manifest with the highest id and latest timestamp | None | Wrong: a paused former committer writes its manifest N after its successor published another |
| Highest id, then term, then attempt number | About 3 bytes a manifest | Chosen. Only that one can have been published |

The price is one ambiguity: the last manifest may not have been published, and its commits may even have been refused. Leaving it
out would lose an acknowledged commit in the usual case, so it is kept. [catalog-check.md](catalog-check.md) later removed those refusals, and
the losses and relaxed checks that are described below.

The first plan had the committer record its floors before each expiry. That put would fail on a full disk, exactly when expiry has
to run. The floors are instead found by a binary search for the lowest ones whose objects all exist. A read error must not count as
"deleted", or a network fault would shorten the changelog, so only absence from the listing does.

## What the first design missed

- Storage nodes refuse puts below their durable placement fence, and new coordinators start at generation 1. A node now lowers the
  fence when a linearizable read shows a lower generation, which the old coordinators could never produce.
- The new, empty cluster would have replaced the catalog copy within a second. Copies carry the cluster id.
- A consumer's copied position can be below the real floor. Leaving it expired would let the next expiry delete the changes that it
  needs, so it moves to the floor and the report says so.
- The simulation (seed 80) showed that the files of a dropped table stayed for good. The copy now lists dropped ids. A table
  dropped in the last second still leaks its files.
- Seed 7124 recovered before any storage node had registered, and was told that there was nothing to recover. Finding no copy is now
  an error.

One seed in ten of the simulation now loses all coordinators under traffic, with a paused node just before, and must pass the usual
checks. Two are relaxed for those seeds: the last recovered snapshot may hold a refused commit, and dropped tables may leave files.

## Backups

Copying objects would keep snapshot ids and the changelog, but needs an interface that writes raw objects into a cluster, and ties a
backup to every internal format. Rows in Arrow IPC go through the public interface, keep values bit for bit, and move between the
file service and S3. Parquet through `export` was the other candidate, but does not carry the key, options or every time unit.

## Measurements

Three nodes with 3 GiB each on one shared 32-core machine at a load average of 35 to 80; 10.4 million shipments; one run each.

| Step | Result |
|---|---|
| `backup create` | 4.9 s, 738 MB |
| `backup restore` into a cluster on MinIO, with its verifying scan | 15.1 s; 13.6 s to continue one that was killed after 1.2 million rows |
| `cluster recover` after deleting the three coordinator directories | 1.6 s, to the same snapshot; verified |
| Rolling restart at 30,000 changes/s | No failed commit, slowest commit 1.7 s; verified |

Writing the stored fixture showed that a forced compaction of a table with a version column never returned, since its tombstones stay.

## Writers and deleted keys in a backup

A backup of rows alone gave wrong results without an error: an exactly-once job found no source position and summed its input again,
and a late event brought a deleted row back. Both states now travel through the public interface, as the rows do.

| State | Options | Choice |
|---|---|---|
| Writers | Only source positions, committed as sequence 1; all 64 commits with their hashes; the last sequence and position | The last. With only positions, a writer that replays by sequence is summed twice. Hashes depend on field ids, which a restore renumbers, so a repetition is refused instead of recognized |
| Deleted keys | All stored tombstones; only the current one of each key | The current ones, found by the key search of a lookup. Superseded ones would delete nothing wrongly, but no scan of the restored table could be compared with them |

An import is a takeover that carries a sequence and a position, so it needed no new kind of commit and no change of the manifest.
