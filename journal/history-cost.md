# The cost of retained snapshots

**Problem.** Default retention kept 9.3 GB for a table of 130 MB after 90 s of updates. The guess was that retained snapshots
cause this, by keeping every file that compaction replaces, and that reading most snapshots through the changelog would remove it.

**Decision.** Snapshots are not thinned. They cost about as much as the changelog of the same period, and under default
retention the changelog is kept 24 times as long. The best exact design saves under a quarter of the first hour's disk, and 2% of a day's.
No code was written beyond the model below.

## What holds the disk

One node and one replica at commit 687b8d9, with `snapshot_retention=1h` and `changelog_retention=24h` set after the load. One run, verified:

```sh
bin/foldlake bench --profile host --rows 1000000 --rate 50000 --duration 90 --warmup 1 --readers 1 --lookup-rate 0 --buckets 16 --keep-table
```

It published 468 snapshots with 4.55 million changes. Its head has 130 MB. The manifests give these sums, the load included:

| Objects | MB | Share |
|---|---|---|
| Changelog | 526 | 41% |
| Data files that commits wrote | 346 | 27% |
| Data files that merges wrote | 393 | 30% |
| Position lists | 15 | 1% |
| Manifests, checkpoints, index pages and writer segments | 17 | 1% |

Beyond the head, the snapshots hold 640 MB, or **1.2 times their changelog**. The guess was wrong: the table is large on disk because
it was rewritten several times in 90 s, and a history of changes is as large as the changes. At this ratio, a day under default
retention holds 24 hours of changelog and 1.2 hours' worth of snapshots, which are 5% of it. A large table merges each row more
often, and was not measured. With four times the merged bytes the ratio would be 3.5, and the share 13%.

At 400,000 changes/s, 115 bytes a change and three replicas, the changelog alone takes 500 GB an hour. No rule for snapshots lets that load keep a day of it.
The levers are the bytes of a change, such as storing an update's unchanged columns once, and the retention itself.

## Options

An *anchor* is a snapshot that keeps all its files. The table shows the MB that snapshots would hold in the run above, head included, where they hold 771.

| Snapshots between anchors | A: anchors, and the changelog | B: anchors, and the files of commits |
|---|---|---|
| 32 | 558 | 737 |
| 128 | 403 | 659 |
| 256 | 239 | 574 |
| No anchor but the head | 150 | 491 |

**A. Read the other snapshots through the changelog.** It saves the most, but is not exact. The changelog lacks the tombstones, with their versions, that merge rules keep
and that a restore and a backup read. The Iceberg view hands out data files, which such a snapshot does not have. Scans, lookups and SQL would each need a second
read path that merges. And the changelog would have to outlive each tag.

**B. Read them as the anchor plus one run for each later commit.** Only the outputs of merges between anchors are deleted. It is exact, and every interface sees ordinary runs.
But the stored position lists name the deleted outputs, so a reader must derive them again by key, over up to 256 more runs in a bucket. That breaks the bound on runs,
for a saving of 9% of the disk with 128 snapshots between anchors, 15% with 256, and 22% at the limit.

## The rules that B needs

They were added to the randomized model of a table, with tags and an open scan. It found no violation in 200 seeds with 8,583 snapshots, and one for each rule that was left out:

1. A third floor, below which snapshots are thinned, is raised in the coordinator before anything is deleted.
2. Pins limit that floor, since an open scan has chosen its files.
3. The anchor of the earliest snapshot is kept, although it is below the snapshot floor.
4. A commit's data files are kept until the next anchor expires, even if a merge replaced them in the same snapshot.
5. A tag keeps both forms of its snapshot until the floor has passed it.
6. A file of a thinned snapshot is kept if the first snapshot above the floor names it.
7. Positions are derived by key.

Rules 3 to 5 also end the property that the snapshots which name an object are consecutive, on which expiry and recovery rely.
