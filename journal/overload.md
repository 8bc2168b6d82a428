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
