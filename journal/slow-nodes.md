# Slow nodes under Dunmore's load

## Problem

A second cluster of 3 two-core and 58 one-core machines, with the build of [one-core-owners.md](one-core-owners.md), took only about 170,000 changes/s after a load.
Rounds lasted 2 to 7 s, and the same six owners were the slowest of nearly all. The machines differed by 2.5 times in a Python loop, and by 3 times in the node's warm-up.
All figures are from single runs at full size, most of a few minutes. Several changes went into each build, so few have a gain of their own.

## A flaw in the short runs

To save the scans before and after the traffic, short runs used a patched driver. On an existing table it took 0 as the first new key, so "inserts" updated the first keys
and the uniform fifth drew from those. Such a run reads almost nothing from row files. The warm figures of the rehearsal, a delivery p99 of 942 ms and 26,501 changes
a CPU-second, came from it and are withdrawn.

With that corrected, a repeated run still drew the same uniform keys, which were then in young runs. One run showed the difference when it passed the end of its predecessor:

| Keys | Reads a second on a node's disk | Idle | Round |
|---|---|---|---|
| Repeated | About 150 | 27% | 0.5 to 0.8 s |
| New | 2,000 to 2,600 | 11% during the fetch, 29% during the slowest apply | 1.4 to 1.9 s |

Only a run with new keys says anything about the target.

## Slowness that feeds itself

| Mechanism | Evidence | Change |
|---|---|---|
| A head read that timed out made the node forget the leader. Its heartbeats stopped, it reported itself isolated, and 240 clients closed their connections | 1,718 sockets on one gateway | A timeout keeps the leader. Clients leave an isolated gateway but keep the connection |
| Clients left a busy owner after 1 s, and other gateways asked it for the same data | Forwarded lookups took a quarter of its CPU time | Clients ask another gateway first, and wait longer for a live node |
| Each slow lookup caused a health check every 350 ms on the node that was slow | Actions in the profiles of all nodes | That check comes after 1.5 s |
| Peers replaced a connection after 1 s of silence | Transport handshakes in the slowest node's profile | 8 s, while the kernel acknowledges. Never replacing it failed the test with a stalled proxy |
| Heartbeats waited behind all other tasks | After a restart, 9 owners were suspected in the first round, which took a minute | A priority for each class. The next start had no suspicion in its first two minutes |
| The first round read the dictionaries of 850 files on each node | A guess. That round took 9 s | They are preloaded with the row files. After the next load it took 19 s, so either the guess is wrong or the load evicts them |

One overloaded node ran out of heap. The cause was not found. Gateways then still read the files themselves when an owner refused a lookup, and an owner's queue had no bound.

## Wrong guesses

| Guess | Finding |
|---|---|
| The compiler has not caught up | On a saturated node, 1% of the samples were interpreted, 11% in C1's code and 34% in the kernel |
| G1's marking makes the slowest owner | It was marking in 9 to 18% of the rounds, and those were not the longest |
| Row files on the loop device cost much more | Half the nodes had them on the main disk, with no clear difference |
| Polling the clients' sockets every 8 ms saves context switches | Idle time was 28.4, 28.5, 24.7 and 27.5%, alternately without and with. Not adopted |
| Scans cause the long applies | With repeated keys, rounds still took 1.3 s without scans, and 0.7 s without lookups |

## Balancing

The slowest owner of a round was saturated throughout, also during its fetch, when it sent the previous snapshot to 40 readers. So overlapping the rounds would gain little;
that node needs less work.

| Option | Result |
|---|---|
| Move buckets, as before | It never acted on rounds over 2 s, since a window of 10 s needed 5 of them. Windows now count rounds too. Each move builds 1 GB of row files, and shifts a quarter of a node's work |
| Charge a gateway's delay to its buckets too | Gateways ended with one bucket and others with seven, and moves never stopped. A gateway serves fetches before it prepares, so that is no relief. Only relays use this charge now |
| Serve a changelog file from its other replicas | Not built. A file's replicas change with every snapshot, and fixed ones would unbalance the disks |
| **Relays**: any faster node serves some of an owner's readers, and then its lookups | Chosen. It costs one more transfer of each file. With repeated keys, rounds fell from 1.1-1.9 s to 0.5-0.8 s, in different runs |
| Relays without a bound | One node sent 52 MB/s, four times its share. A relay now takes at most two owners' readers |
| Relays at all times | During a load, moves had no effect and went on until over 20 owners had passed on everything. They now need readers |
| Commit gateways by a hash of the table | The slowest machines were among them. The committer now takes the fastest quarter |

## Where a core goes

A one-core node at 400,000 changes/s with all readers and analysts, before packed delivery and segments. The first column is measured; the last is an estimate from profiles and from runs without one kind of work.

| By the kernel's account | Share | By cause | Share |
|---|---|---|---|
| The node's process | 39% | Lookups, 330 a second | 22% |
| The tunnel's threads | 27% | Delivery, 13 MB/s | 17% |
| Taken by the host for the machine's I/O | 9 to 11% | Staging, replicas and disk writes: 12 MB/s on the network, 8 on disk | 20% |
| Other | About 4% | Prepares, with 2,000 reads of row files a second | 15% |
| Idle | About 20% | Scans, merges and the compiler | 12% |

By those estimates, a byte on the network costs about 13 ns, and a lookup's four packets about 0.3 ms, before any table code runs. Such costs add up to about half of the core. So the roofline of these 64
cores is near 800,000 changes/s only with a node that costs nothing, and 400,000/s leaves little room for machines that are twice as slow as the median.

## Result

One run of 30 minutes directly after a load, with the unpatched driver, relays, packed delivery and segments. [docs/scale.md](../docs/scale.md#dunmore) has its figures. It verified, at 388,767 changes/s
and a delivery p99 of 96 s. The previous build took about 170,000/s on these machines, and 405,956/s on the first cluster, so the two clusters cannot be compared.

The nodes were 73 to 77% busy, and the slowest owner now differed from round to round. That changes two of the findings above:

- With no node saturated throughout, overlapping the rounds should gain after all.
- After a load, the slowest owner was marking in 39% of the rounds, not 9 to 18%. The likely cause is that the caches are full of the load's content.

Relays also landed on slow nodes that had one bucket left. The balancer now leaves every owner a minimum share, which has not run on a cluster.

The delivery target has now survived two attempts, so the next step is a change of design:

1. Send round N+1 to an owner as soon as its own result of round N is in. `BucketStateCache.findOwnedBuckets` must then not serve unpublished rows, and `CommitGroup` needs the writers' sequences of the open round.
2. Keep a load's content out of the caches.
3. Find the cause of the first round's 19 s, and of the slow first minutes, in which the hot keys are read from row files.
4. Write less: 1,116 bytes a change reach the disks.
