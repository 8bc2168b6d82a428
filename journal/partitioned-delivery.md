# Reading changes and keys from their owners

## Problem

On 32 two-core machines, 40 readers cut the commit rate from 400,000 to 262,000 changes a second, and the nodes sent about
10 KB for each change. The counters by method explain those bytes. On 8 two-core machines at a quarter of the load, with the delivery of d315750:

| Traffic | MB/s | Bytes a change | Necessary |
|---|---|---|---|
| To readers, which were catching up | 226 | 2,000 | Yes |
| Changelog files, fetched by every gateway that has a reader | 73 | 650 | No |
| Replicas, merges included | 59 | 520 | Yes |
| Staged rows | 10 | 90 | Yes |

The second row is 115 bytes for each such gateway, less its local copies, so 32 gateways make it about 3.3 KB. Readers that drift apart
fetch a file again, and late reads and puts were hedged: under load a put was sent 2.1 times as often as needed ([scheduler.md](scheduler.md)).
Those two account for the rest by estimate; the 10 KB were not reproduced with the counters.

## Options

| Option | Assessment |
|---|---|
| A control stream that lists each snapshot's files, and a request for each file | Not built. It adds a round trip to every delivery, and a second implementation of filters, schema changes and expiry |
| A `changes` stream for each owner's `buckets` | Not built. A manifest had only the first and last bucket of a file, and an owner's buckets are scattered, so every stream would fetch every file. After a change of owners, files would be split and decoded |
| A `changes` stream for the files whose *first* bucket an owner has | Chosen. Any division of the buckets divides the files of every snapshot, so owners are only a hint, and a file is never split |

Files are ordered by their first bucket, and each batch names it. The client can therefore merge the streams into exactly the order of
the single stream, and each stream fails over by itself with the existing row count. Slow parts are not hedged: an owner that is slow delays the commit too.

A partition costs a message for every snapshot, even an empty one. For a trickle of small commits on a large table, that would be 60 times the
messages of a single stream. The gateway therefore recommends partitions or not, so that the rule exists once and not in each client.

The first rule was that half of the owners have a file in the 16 snapshots around the reader's position. When 400,000 changes/s began on an idle table of 61 owners, the
41 readers stayed on single streams for the first large snapshots: their gateways fetched 371 MB/s, rounds took 2 to 5 s, and so the eight snapshots took half a minute. The rule now
compares costs, with 32 KiB counted as a message, and one large snapshot decides it.

## Results

8 two-core machines, 250 million rows, 100,000 changes/s, 41 readers, 5,000 lookups/s and scans; one unverified run of 60 s each, in this order and on the same
processes, so later runs also had more compiled code.

| Readers; lookups | Changelog fetched, MB/s | Cores | Changes a CPU-second | Delivery p50 | Lookup p50 |
|---|---|---|---|---|---|
| Any gateway; any gateway | 85, with a backlog, in an earlier run | 6.0 | 16,600 | 412 ms | 36 ms |
| Owners; any gateway | | 5.0 | 20,000 | 332 ms | 25 ms |
| Owners; owners | 11, all local | 4.6 | 21,600 | 334 ms | 22 ms |

The p99 of these runs, 1.5 to 2.5 s, was the drivers' own: see [cold-start.md](cold-start.md#the-drivers).

## Decoding

One thread decompresses about 800,000 full changes a second on these machines, so the paused reader caught up at 1.5 to 2.7 times the write rate.
A reader now decodes up to four batches that have arrived on other threads. Together with the drivers' new collector, it caught up at 4.75 times; the two were not separated.

## Lookups

A single key goes to its owner, which needs the bucket function in the client. A wrong bucket only costs a hop. A batch of keys needs one snapshot of
several owners, and still goes to any gateway.

Every owner now reads the head for its lookups, and 61 of them at full speed would send the leader about 12,000 reads a second. A lease would
remove those reads, but make a right answer depend on clocks. An owner with concurrent lookups instead spaces its reads by 0.33 ms for each owner, which is
10 ms of a lookup's time at 32 machines and 20 ms at 61.

**A failure.** The first version opened a connection at the first key for each owner. Two hundred new clients then started 6,400 TLS handshakes at once, health
checks timed out after 1 s, and each timeout closed a connection and opened another. A third of all writers ended on one gateway. A session now uses an owner
only once it is connected, opens one connection at a time, and doubles its timeout after each suspicion. After a restart of all nodes, the worst commit
latency fell from 26 to 21 s by that.

## Writers

Every owner fetches from every gateway that has a commit in a snapshot. With writers on all 32 gateways that was 2,325 calls a second at 3.3 snapshots, or 22 for each
prepare. Small commits now go to a quarter of the gateways, the same for all clients, or to 8. Just after a restart, with failovers, a prepare made 15 calls; its own gain in CPU was not measured.
