# The commit path

Decided before any code ran, so the numbers below are arithmetic, not measurements, unless they say otherwise.

## Owners pull staged rows

The starting design had the gateway split each commit by bucket and push the slices to the owners.

| | Push to owners | Owners pull at prepare (chosen) |
|---|---|---|
| Messages per second, 1,280 commits/s, 4 gateways, 4 owners | up to 5,120 without batching, about 1,600 with a 10 ms linger | 80: one per gateway, owner and snapshot |
| Owner fails or buckets move after staging | the slices are lost; the commit is staged again | the standby pulls the same rows |
| Gateway needs the assignment | yes, with a version and a retry path | no |
| Memory | gateway and owner each hold a copy, and the owner needs a timeout for abandoned slices | one copy, freed with the outcome |
| On the critical path | nothing | one transfer of the owner's share, estimated at 10 ms on small machines |

The transfer is 5% of a 200 ms group, and the rest is much less code. A large commit is sorted into spill files on the
gateway, so an owner can pull any (bucket, key) range of it with bounded memory, even when the table has one bucket.

## An unknown head update ends the term

The starting design had the committer raise its own term after a timed-out head update and look for its attempt in
snapshot N. That helps only commits without a writer id, since the others are resolved by their retry. We answer
`COMMIT_UNKNOWN` and stop instead. The next term starts through the ordinary take-over path, so there is one recovery
path and it runs at every failover. For the same reason a gateway never resends a commit: the client does.

## Slow owners are probed, not timed out

A deadline on the prepare cannot tell a dead owner from a cold one or a large commit, and giving a slow owner's buckets
to a colder one makes an overload worse. The committer asks "is this request still running?" every 300 ms and moves the
buckets after two failed probes, a broken connection, or the coordinator's suspicion.

## When a group closes

| Rule | Problem |
|---|---|
| Fixed 200 ms under any load | One synchronous writer gets 5 commits/s |
| Interval proportional to the last group's commits | 64 synchronous writers get 320 commits/s where the hardware allows thousands |
| Interval proportional to the row rate | One writer with 10,000-row commits settles at 141 ms, a sixth of its possible rate |
| 200 ms, or earlier when arrivals pause (chosen) | Open-loop load never pauses and gets full groups; closed-loop writers pause as soon as all are waiting |

## Blocking code with an injected scheduler

The simulation needs determinism. Chains of futures would give it, but the commit, expiry and repair logic reads best
as sequential code. All server code blocks, and takes time and threads from `Scheduler`. Production uses platform
threads, because compaction needs a lower priority and preemption, which virtual threads lack. The simulation runs the
same code on virtual threads with one carrier.

## Heap column batches

Decoded batches are shared by attempts, hedges, caches and merges with unrelated lifetimes. Off-heap they would need
reference counts, where one mistake returns wrong bytes. They are primitive arrays on a heap with huge pages instead,
in two physical forms (64-bit values and byte strings), so each loop exists twice and not once per type. Sockets, disk
I/O and the changelog cache use off-heap buffers.

## The compaction delay

`ServerSettings.compactionDelay` exists only so that a test can make compaction fall behind on a real cluster.
