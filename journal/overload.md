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
once, and every snapshot waited for them. Taking the worker role from two of the three preceded the run below. Buckets were still
divided by count; see [bucket-placement.md](bucket-placement.md#slow-owners).

## Why that run collapsed

That run, on 46 workers, reached 155,000 of 200,000 offered changes/s with a delivery p99 of 95 s. It held the rate until second 210, and then had gaps
of 10 to 20 s, which began when the paused reader and a scan started together. The workers' collector logs
show why.

- Opening a scan asks `HeapGovernor` for memory. When uncollected garbage fills the old generation, it calls `System.gc()` at once. That
  paused one-core workers for 0.2 to 1.0 s, and every scan opens on all owners together: 12 of 46 paused within 2 s of each other.
- Paused owners were suspected, six at once in that case, and their buckets went to cold workers.
- One worker with a heap of 1,696 MiB ran concurrent marking almost continuously, started by humongous allocations, with evacuation
  failures. It was given up at least seven times. Live data after a full collection was only 0.4 to 0.8 GB on all workers.

## The second attempt

The same shape of cluster, with the table kept between experiments of two to five minutes. These skipped the verification. Every figure is from one run,
and the hosts' speed changed from minute to minute, so a row shows an order of magnitude. [fan-out.md](fan-out.md) has the readers' side.

| Evidence | Change | Effect |
|---|---|---|
| The full collections above | A 24th of the heap is granted whatever the old generation holds | No forced collection in the hour. G1 still ran out of space now and then; see below |
| The run above lost owners for pauses of a second | The silent owner's call stays open, and wins if it answers first. The owner then returns at once, at most once in 10 s (`SilentWorkers`) | After an outage of the coordinator, 20 owners were excluded; all but two were back 0.35 s later. In the hour, wrongly suspected owners returned after 0.4 to 1.0 s |
| The scan sent 375 million rows every 10 s to one client | The owners count and sum (`totals`) | 33 s before; 3 to 8 s after. The machines differed, and the next two rows contribute |
| The disks read ahead by 8 MiB, and a scan needs 4% of a file | Stored objects are opened for random access | Not measured alone |
| Rounds took 0.8 to 1.6 s at the start of most scans, and single one-core nodes sent 200 MB. All 48 owners loaded the head and then the scan's snapshot, from the first replica of the committer's manifests | An owner scans the bucket states that it already has (`LazySnapshot`). Remote reads start at different replicas | Rounds at a scan's start now take 15% longer than the others. Commit p99 over 10 s at 300,000/s: 1.0 to 2.8 s before, mostly 0.9 to 1.5 s after |
| Overloaded owners failed 8 probes in a row. Each lookup that missed the cache took a thread, which then waited for a permit | A queue with two threads a core. A key finds its slice among 180 by binary search | With the kept row files, a restarted cluster needed 40 s to reach a commit p99 under 2 s, at 50,000/s |
| After 2 s without an answer, gateways read the buckets themselves. Each built 1.3 to 3 GB of row files over the network, from the nodes that were too slow already | 10 s | No further row files on gateways under load |
| Just after a restart, no owner was known, and a gateway read all 256 buckets. It also led the coordinator, had a load average of 32, and kept its term while answering no heartbeat for 45 s | A large bucket's lookup waits 3 s for an owner, and then at most two read the files | Not repeated from a cold start. **A starved leader can still keep its term** |
| Every restart rebuilt 4.4 GB of row files on each worker, which took over 100 s with almost no commit | [Row files survive](cold-reads.md#restarts) | |

**Lookups.** A batch waited for all its owners, and among 48 one is nearly always in a collection. Requests now complete as their own owners answer
(`LateLookups`). The first version woke a thread for each late answer, and ended a batch at 32 requests, which is barely more than one key a call. Late answers
are now collected for 8 ms, and a batch waits up to 0.4 ms and 4 requests for each owner. The median went from about 140 to 80 ms, together with the
fix of the fan-out, so the gain of neither step is known. The target of 50 ms at p99 is far off: a gateway with 6,700 lookups a second used 1.7 of its 2 cores, or
260 µs a lookup. The JVM had a third of that, and the rest was the virtual network's cost for each packet. Replies also keep their order on a connection.
Clients that send each key to its owner would halve the packets; that was not built.

**Wrong guesses.**

- Larger machines were the first plan. They have no more disk than one-core ones, and the table needs that of 56.
- The slow rounds during scans looked like contention for the core, and pausing between chunks was about to be tried. The bytes sent by single nodes showed the real cause.
- The workers seemed to be the limit. Once warm, most were 45 to 65% idle at 400,000 changes/s.

**Faults of these changes.** The stream that opens a file for random access reports a missing file with another exception, so every absent copy was logged
as damaged. The first binary search assumed that one slice encloses a key, which is false for the truncated bounds of long keys; the simulation caught the lost
row before the change was merged.

**Still open.** The first traffic after a bulk load finds no row files. At 100,000 changes/s and 20,000 lookups/s, the cluster published two snapshots in 80 s, and
needed about four minutes, with one restart, to work normally. Reads by column took the CPU from the builders, and slow workers were given up meanwhile. Preloading
all owned buckets after a load is the evident fix, at the price of row files for tables that are never updated.

## The hour

The run in docs/scale.md had commit a239f36 and the changes above. It showed these faults.

| Finding | Change, none of them measured at this size |
|---|---|
| 47 workers had 28 full collections; those examined took 0.4 to 0.8 s. None was forced: marking finished too late on a saturated core, with about 0.85 of 1.7 GB live. Owners were suspected 22 times, mostly for that. They returned within about a second, but the successors' abandoned cold prepares often slowed the next rounds to 2 or 3 s | A large owner gets 0.4 s more. An earlier start of marking, and cancelling an abandoned prepare, were not tried |
| One such suspicion stalled commits for 14.7 s, and another probably for 13 s. An owner had kept buckets whose computed target was another worker. Its failure sent them there, and only buckets whose target it was came back | A recovered owner gets exactly its buckets |
| An interrupted experiment with nine drivers had left a ninth consumer, which nobody advanced. Disk use kept rising after the paused reader started, which went unnoticed until commits were refused. Nothing was lost, and commits resumed within seconds of its deletion | The benchmark deletes such consumers |
| After the committer's partition, one successor needed 7 s for a round, and still 3 s a minute later | None. A standby with row files would need a third more disk, which these machines lack |
| Rounds became slower and suspicions more frequent as the hour went on. The superseded rows and the row files grew, and the row files of several owners had filled their volume | None. A longer run may not hold this rate |
