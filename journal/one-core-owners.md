# Dunmore's load on one-core machines

## Setup

32 two-core machines carry the whole load with 1 billion rows, but their disks do not hold 3 billion. The full size therefore runs on 3 two-core coordinators and 58
one-core machines, all with all roles and TLS. A process gets about 0.6 CPU-seconds a second from such a machine when it is saturated; interrupts and the tunnel take the rest.
All figures are from single runs.

## Reconnections

The first run after the load verified, but reached 166,847 changes/s, with rounds of 2 to 6 s. Most nodes were two thirds idle, and a few saturated. Those were the slowest owners
of nearly every round, and changed over time.

| Guess | Finding |
|---|---|
| Row files are missing | No: 186,000 hits and 9 misses a second |
| Readers cannot reach enough owners under their limit of connections | No: the limit is 64 |
| Something that only those nodes do | Their Flight threads were accepting and closing connections. They had accepted up to 26,000, and the others about 1,500, for about 240 clients |

A client closed its connection to a gateway that was silent for 1 s. After one pause, a node therefore had 240 TLS handshakes to do, missed the next
health checks as well, and stayed in that state. Meanwhile its readers moved to other gateways, which fetched its files from it. A suspicion now only moves the calls, and
the connection is replaced after 10 s. With that alone, the same nodes took 368,453 changes/s. That run repeated the first one's keys, which favours it.

## The committer

Rounds then took 1.2 s, of which 0.4 to 0.5 s lay outside the slowest owner, and that owner was usually the last in the order of the calls. The committer
grouped the round's 1,500 commits again for each of the 61 owners, about 85 ms of CPU time in all, on a core that also served an owner's lookups, streams and prepare.

- Commits are grouped once.
- The committer's node hands over its buckets if that does not raise the largest share. With 61 nodes, the largest stays 5.

## The collector

In 43 minutes, a one-core node had 210 to 360 evacuation failures, 170 to 280 marking cycles, and up to 11 full collections. The heap of 1.7 GB has regions of 1 MiB, so every
transport buffer was humongous. Regions are now 4 MiB.

## The second load

With all of these, [15 minutes after a new load](../docs/scale.md#dunmore) verified at the full rate. The changes were made together, so only their own counters separate them.

| Counter | Before | After |
|---|---|---|
| Median time of a round outside its slowest owner | 400 to 540 ms | 90 to 120 ms |
| Evacuation failures of a one-core node, in 43 minutes | 210 to 360 | 3 to 41 |
| Full collections of all nodes | Over 200 | 3 |
| Marking cycles of a one-core owner | 170 to 280 | 150 to 260, so the larger regions did not remove them |

The limit is now headroom. The nodes took about 450,000 changes/s at best, so a slow start of five minutes took eleven more to drain. A saturated round of 1.4 s had
445 ms of fetch and 661 ms of apply; without a backlog and analysts, a round took 327 ms.

| Observation | Next step, not tried |
|---|---|
| In the first seconds one owner was suspected, with no long collection. The node that took its buckets needed 10 s for each of two rounds | Wait for a large owner in proportion to the cost of a cold one, or keep a warm standby |
| The assignment changed about 30 times in nine minutes. Each move builds 1 GB of row files, and several of the slowest rounds were on nodes that missed row files | Compare with the balancer off |
| One gateway received a third of all commits, and every owner fetches from it. The guess is that writers fail over until they reach a two-core node, and never return under a backlog | Return writers to their gateways; fetch the next round's rows during this one |
| The slowest owner spent about a fifth of its time on lookups and changelog reads from other nodes, apparently for clients that had left it | Leave an owner only if it has failed, since the detour costs it more |

## Tried, and not adopted

| Change on the running nodes | Result |
|---|---|
| The Flight and interactive threads at `nice` 7 | The fetch stage fell from 343 to 128 ms, and the round stayed at 1.2 s. Live readers later fell 50 s behind, but the paused reader also started then |
| G1's marking thread at `nice` 5 | Not separated from the compiler's priority |
