# Partitioned delivery in Python

## Problem

A Python reader had one stream, whose gateway fetched the whole changelog from the other nodes. The Java client avoids that with a
stream for each owner. Python has no asynchronous Flight calls, and its reader returns whole snapshots.

## Design

The calling thread reads a snapshot from each stream in turn, and sorts the batches by `first_bucket`. gRPC receives the other streams
meanwhile, up to their windows, and Arrow decompresses on its own threads. Threads of the package only open streams, refresh the
owners and check the health of nodes, and none waits for a commit.

A thread and a queue for each stream were not built. They would hold more than one snapshot, and a thread that is blocked in
pyarrow when the program ends must be cancelled first, which a generator that was never closed cannot do.

A node is used only after a health check, since a call to an unreachable one blocks the reader for seconds. Only the first check of
a node is awaited, for at most 1 s.

## Measurements

Four nodes with three replicas and the client shared four cores of a busy machine, so differences of a third are noise. Tables had
four owners, skewed keys and rows of 72 bytes. Each figure is the median of three reads (20 in the first row) after a first one,
in three processes that alternated with the old client. The first read of a process opens its connections.

| Read | Single stream, ms | Partitioned, ms | Bytes between nodes, before; after |
|---|---|---|---|
| One empty snapshot of a busy table | 1.4, 1.3, 1.7 | 6.8, 8.0, 7.8 | 0.8 KB; 2.7 KB |
| 300 commits of 1 row, which stay on one stream | 95, 100, 109 | 92, 107, 79 | 5 KB; 5 KB |
| 300 commits of 200 rows | 241, 165, 197 | 251, 221, 223 | 1.5 MB; 12 KB |
| 60 commits of 20,000 rows | 186, 224, 146 | 165, 148, 183 | 12.8 MB; 8 KB, once 198 KB |
| 4 commits of 500,000 rows | 408, 424, 428 | 171, 156, 160 | 23.6 MB; 9 KB |
| The same, first read of a process | 443, 551, 438 | 417, 473, 543 | |

The gain is the traffic between nodes, not the reader's time. The large commits are faster only when they are read again, probably
because they fit the caches of four gateways and not of one. A reader costs 6 ms more to open. When its streams were opened one
after another, that first row took 17 to 26 ms, so they are opened in parallel.

The resumption logic took any metadata for the end of a section. With `first_bucket` on every batch, only the end marker or a new row
may count as progress, or a file that stays unavailable is retried forever.

## Lookups stay with one gateway

Through one gateway, `get_row` took 0.27 ms less (of 2.1 to 2.8 ms) for the keys that its node owns, in four interleaved runs. That
suggested routing by XXH64 in pure Python, which the commit "Read changes and single keys from the owners in Python" has. It did not
gain. Medians of 1,600 lookups in ms, alternating, with each of the four gateways used equally:

| Round | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| One gateway at a time | 2.38 | 1.93 | 1.97 | 2.66 | 2.78 | 2.07 | 1.67 | 3.05 |
| The owner | 2.95 | 2.18 | 2.49 | 3.56 | 3.06 | 1.94 | 1.91 | 2.86 |

With other work on the same cores, routing was 7 to 9% faster in three rounds of 5 to 14 ms. Each Python lookup is a new call, which
costs several times the hop. Routing is worth another try together with a long-lived exchange, or on a network with a slow round trip.
