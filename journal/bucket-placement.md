# Placing the buckets of one large table

## Problem

Nearly all bytes of a large table are in files of one bucket, which go to that bucket's placement group. A table of 256
buckets therefore uses 256 of the 4,096 groups, and the even spread over all groups does not help it. With 3 billion rows a
bucket replica has 0.73 GiB, and the small machines had 19.6 GiB above the reserve. The fullest disk decides what fits.

## Replicas

Computed with a separate implementation of the stored format, for 8 blocks of 256 groups (2 with 1,000 nodes). Each cell has
the most replicas on one node, and then the replicas that move when a node leaves, as a multiple of those that it held.

| Nodes (mean) | Plain rendezvous hashing | Bound 1.25 x mean | Bound 1.12 x mean | Bound 1.0 x mean |
|---|---|---|---|---|
| 16 (48) | 64; 1.00 | 60; 1.02 | 54; 1.09 | 50; 1.44 |
| 56 (13.7) | 24; 1.00 | 18; 1.13 | 16; 1.41 | 14; 2.99 |
| 128 (6) | 16; 1.00 | 8; 1.29 | 7; 1.74 | 7; 21.1 |
| 1,000 (0.8) | 5; 1.00 | 1; 1.75 | 1; 1.75 | 1; 1.75 |

1.12 was chosen. The 21.1 was a surprise: the bound is an integer, and at 128 nodes one node fewer raises it from 6 to 7. The
same step from 1 to 2, near 860 nodes, would move a large share of all data for one lost node, so the bound is never below 8.

The bound holds within aligned blocks. The group was `hash + key`, which starts a table anywhere; it is now `hash ^ key`, which
keeps 256 buckets in one block and still spreads one-bucket tables over all groups. There is no lower bound: on 56 nodes, the
emptiest disk held about 0.4 of the fullest.

Placing every file on a random group of its owner would balance the disks as well. It was rejected because the next owner
would have no local copy of anything.

## Owners

An owner that is no replica reads every before-image over the network, and each snapshot waits for it. The first assignment
was greedy, and gave the buckets whose three replicas were all at their share to any worker. It is now a maximum matching by
augmenting paths, which left no such bucket at 4, 16, 56, 64 and 1,000 workers (`OwnerPlacementTest`). A failed owner's buckets go
to their other replicas even if that exceeds the share by one. The gain in latency was not measured by itself.

Compaction keeps a slice of 4 MiB or more without rewriting it, so such a slice stayed for ever in the shared file that its
first owner had placed near itself. A prepare now gives it a file of its own.

## Growth

A new table had one owner and doubled the count by its size, so a bulk load on 56 nodes spent about 70 s on too few of them.
Waiting commits now count four times their size, and the same cluster reached all owners 11 s after the table's creation.

## Moving buckets under load

| Run | Rule | Result |
|---|---|---|
| 12 workers join 4, saturated at 295,000 changes/s | All buckets move at once | No commit for 16 s, then for about 10 s: every new owner read its buckets over the network, with no compiled code. Then 563,000/s while catching up |
| 48 join 16, at 1 million/s | A worker takes 32 MB/s, and nothing moves while the placement map has two generations | Still gaps of 15 s and about 10 s. New workers register a second or more before their generation exists, and each took one bucket in that window. The other moves, 80 s later, caused no gap |
| | The same, and nothing moves while a live storage node is in no generation | See below |

No commit failed in either run. A bucket of more than 1 MiB now moves only if that improves the balance or the locality, because a
change of the members reshuffles the matching. For the same reason a new committer starts from the owners that the gateways last knew.

## Preloading

Pacing still moved a bucket first and filled its caches afterwards, which for 12 million rows is a stall of many seconds. The committer now asks the new
owner to preload the bucket, at a low priority, and moves it when that is done. That also holds for a draining worker, whose buckets used to move at once.

Three one-core nodes joined three, with 30 million rows in 48 buckets and `--memory 1500m`. All ran on one 32-core machine, with one disk and a load average of
45 to 90 from other work, so the figures are noisy. One run each; all verified, with no failed commit. Buckets moved 45 to 75 s after the start, when the copies had.

| Offered | Rule | Longest gap before; after the join | Worst commit p99 of a second after it | Rate |
|---|---|---|---|---|
| 100,000/s | Pacing | 0.9; 2.9 s | 7.6 s | Held on average |
| 100,000/s | Preload | 0.8; 1.3 s | 2.2 s | Held |
| 220,000/s | Preload | 2.1; 13 s | Overloaded | About 260,000 before; 360,000 after, until the backlog was gone |
| 300,000/s | Preload, and the fix below | 2.4; 7.7 s | Overloaded | About 255,000 before; 330,000 after |

"Before" excludes the warm-up. A fifth run is left out: the machine's load average reached 240 as its buckets moved, the six nodes got one core in all, and commits stopped for 15 s.

The 13 s came before any planned move. The saturated committer was suspected during a collection, and its successor gave its buckets to the new nodes,
which had no copies yet. A new committer now probes a suspected worker, and returns its buckets if the same process answers. The last run had that, and one change of
committer. **Joining a saturated cluster of one-core nodes is therefore not free of gaps.** Copies are fetched at 64 MiB/s whatever the source's load; pacing them by it was not built.

## Slow owners

Buckets were divided by count, and the machines differ by up to three times in speed. `OwnerBalancer` takes each owner's median prepare time over 10 s. One
that is 1.3 times and 75 ms above the typical owner twice in a row gives a bucket to the replica that would be fastest with it, up to 1.25 times the mean share.
A first threshold of 1.5 seldom fired, because half of a prepare is fetching and writing, which all owners share.

In the hour of the `dunmore` run, the slowest machine went from about six buckets to three, and was last in 5 of 60 rounds; it had been last in 19 of 60.
There is no run without the balancer to compare with. Its cost is row files: owners with seven buckets filled their 6.3 GB.

With `--hot-bucket 40` at 80,000/s on three one-core nodes, the balancer moved nothing, and the old and new builds both held the rate with a commit p99 of 0.7 to 1.6 s.
