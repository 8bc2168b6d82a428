# Failure detection on saturated machines

## Problem

The first bulk load with a commit for every bucket in flight ran on 48 one-core and 8 two-core virtual machines. It
published two snapshots and then none, until the writers gave up. The nodes were busy throughout, and had stored over
1 GiB each a minute after the start.

The committer's log showed 9 to 19 of the 56 workers excluded at any time, and the committer itself was replaced once. No
node had failed. The chain was:

1. A one-core node has one transport thread, which takes turns among up to 110 connections with megabytes queued on each.
   The JVM got 23 to 41% of the core; the rest went to the virtual network.
2. A heartbeat has 120 ms of slack before its call times out, and 400 ms before the node is suspected.
3. An owner gave up a fetch as soon as the gateway was suspected. One lost commit discards the results of all owners.
4. A round took several seconds, so with 56 nodes some suspicion fell into every round. The abandoned prepares kept
   running, and the writers sent their rows again, which added load.

A milder load, with 2 million rows in flight, had shown the first step already: 6 owners "did not respond" and others were
suspected in its first 4 minutes. It made progress because its rounds took under a second. Tests on one machine and the
simulation show neither, since no core is saturated by the network there.

## Options

| Option | Assessment |
|---|---|
| A longer timeout for all | Not built. Commits must resume 2 s after a crash |
| A timeout for each node, from its own late heartbeats | Not built. Each of 56 nodes must first be suspected wrongly, and each time costs a round |
| Keep the first call running, and take whichever result comes first | Not built. It doubles the work when there is none to spare, and does not help a fetch |
| A separate connection and thread for heartbeats (`RpcMethod.isUrgent`) | Chosen. It removes the queue in our process, but not that in the kernel or the hypervisor. The coordinator's side still shares its I/O thread |
| Wait in proportion to the work at stake (`GracePeriod`) | Chosen. Nothing changes up to 4 MiB an owner; ordinary traffic at 400,000 changes/s has 0.3 MB |
| A cluster-wide timeout of 2.5 s while 5 heartbeats in 15 s were late | Chosen. It also protects the committer, which no grace period covers |

## Result

With the three changes together, the same cluster loaded 3 billion rows; docs/scale.md has the time. The writers'
in-flight limit was lowered from 10 to 7 commits a gateway in the same step. The changes were not measured one by one, so
it is not known whether all three are needed.

The price: a node that really fails while the cluster is saturated is suspected after 2.5 s, not 0.6 s, and a large prepare
waits up to 5 s more. A crash that resets the connection is still noticed at once.

## The same with cold buckets

With 3 billion rows, a one-core owner has 70 million, and a bucket that changes owner needs a row file of 0.78 GB before it is fast.
At 400,000 offered changes a second, with all readers and analysts, the cluster took about 320,000/s. One owner after another then missed
two probes, its buckets went to workers that had to build row files, and after two minutes commits nearly stopped.

| Change | Reason |
|---|---|
| An owner of 30 million rows or more is given up after 8 failed probes, not 2 | Its successor needs 20 s or more. Suspicion and a reset connection still act at once |
| At most two blocking lookups a core on an owner | In a profile of a saturated owner, lookups had 22% of the samples and `prepareBuckets` 6%, since every lookup had a thread |
| Scans at a low thread priority; a gateway waits 2 s for the owner of a large bucket before it reads the files itself | By reasoning, before this run |
| The scrubber reads 4 MiB/s, not 16 | It ran for the first 12 minutes after every start, through the page cache |

These went in together, and the next run at 300,000/s did not collapse, but it reached only 100,000 to 290,000/s in its first three minutes with
analysts. Two thirds of the workers were 60% idle or more. Three machines were much slower than the rest, two of them were still given up
once, and every snapshot waited for them. Taking the worker role from two of the three preceded the run in docs/scale.md. Buckets are
divided by count; dividing them by measured prepare time is the evident next step, and was not built.

## What still breaks

The run in docs/scale.md held 200,000 changes/s until second 210, and then had gaps of 10 to 20 s. The workers' collector logs
show why.

- Opening a scan asks `HeapGovernor` for memory. When uncollected garbage fills the old generation, it calls `System.gc()` at once. That
  paused one-core workers for 0.2 to 1.0 s, and every scan opens on all owners together: 12 of 46 paused within 2 s of each other.
- Paused owners were suspected, six at once in that case, and their buckets went to cold workers.
- One worker with a heap of 1,696 MiB ran concurrent marking almost continuously, started by humongous allocations, with evacuation
  failures. It was given up at least seven times. Live data after a full collection was only 0.4 to 0.8 GB on all workers.

Not tried, for lack of time: no forced collection for a scan while the collector is running anyway; G1 regions of 4 MiB; and a grace
period for a suspected owner that grows with its rows, as the probe limit does.
