# Single lookups

## Problem

On `host`, 20,000 one-key lookups a second over 64 connections cost about 4.5 server cores, 225 µs each, with a median of
21 ms. The aims were 25 µs and a p99 of 10 ms. A profile showed no hot spot: the time went to waking threads and to code that ran
with cold caches. A gateway ran two batches at once with no wait between them, so a batch had few keys, and each paid for
a head read, three owner calls, a task on every owner, and timers for parallel reads that never started.

## Method

Short runs on fresh clusters could not separate the changes: JIT compilation took 30 to 50% of the servers' CPU in the first
minute. So a temporary build had a switch for each change, and one warm cluster cycled through them four times, 3 s each.
Four nodes with 3 replicas and the driver shared 8 cores of a 32-core virtual machine, whose other cores were saturated
(load average 120). The table had 16 million rows in 256 buckets, with 30,000 changes a second. Figures are server cores without
compilation; the writers alone took 0.91.

| Configuration | Cores, four windows | µs a lookup | Median latency (ms) |
|---|---|---|---|
| All four changes | 3.86, 3.71, 3.57, 3.75 | 141 | 5.3 to 10.8 |
| Without the pause between batches | 4.58, 4.46, 4.52, 4.61 | 182 | 6.0 to 7.5 |
| Without decoding on the gateway's event loop | 4.41, 4.38, 4.22, 4.29 | 171 | 7.9 to 9.7 |
| Without answering on the owner's I/O thread | 4.17, 4.20, 4.17, 4.16 | 163 | 7.1 to 8.2 |
| Without overlapping the head read | 4.02, 3.79, 4.04, 3.88 | 151 | 6.5 to 9.7 |
| None of them | 5.07, 5.00, 5.14, 5.11 | 209 | 5.4 to 13.4 |

The overlap is within the spread here. It stays because it removes one of two round trips, which matters between machines.
The 8 cores were 80% busy or more, so latency was mostly waiting for a core, and the p99 was 19 to 52 ms in every row.

## The changes

- **The pause.** One task waits between small batches. The wait doubles while requests still arrive in its second half, up to 3 ms
  or the typical time of a batch, and halves otherwise. A fixed wait would cap callers that wait for their replies at one lookup for
  each wait. A lone pyarrow caller has a median of 0.8 ms.
- **No task for cached work.** `NonBlocking.tryRun` runs the ordinary blocking code on the I/O thread and abandons it at the first cache
  miss, after which a task repeats it. A second, asynchronous lookup path would have duplicated the key search.
- **Overlap.** Owners are asked about the last loaded head while the linearizable read is in flight. Their answer is used only if that
  read returns the same snapshot, so no clock or lease is involved.
- **Client.** Arrow allocated 35 buffers and 15 bitmaps for a one-row reply, a third of the driver's CPU. A batch is now one
  allocation. Its gain was not timed by itself.

## What remains

The aim of 25 µs was missed. Shares of a lookup in a profile with the first three changes:

| Part | Share |
|---|---|
| The gateway's event loop: wake-up, one read and one write call, HTTP/2, parsing | 40% |
| Owner calls, without the search | 28% |
| Search and row assembly | 17% |
| Encoding the reply | 9% |
| The head read | 6% |

System time on the gateway's event loops alone was 20 µs a lookup, and with one request in flight on each connection no batching
removes it. Callers that can send many keys in a batch pay a few microseconds a key.

The cost falls with the rate, since batches grow: 390 µs at 5,000 a second (one run, 16 buckets), with a p99 of 20 ms. Every lookup
waits for all owners of its batch, so a collection pause on any of them reaches the p99. A collector without pauses was not tried.

## Tried or considered

| Option | Outcome |
|---|---|
| One Flight and one transport thread a node, for warmer caches | 2.6 cores against 2.8, one run each and only the second under a profiler. Not kept |
| One array of the young runs' Bloom filters for each bucket | Built, because finding a run's filter was half of the search. Dropped before it was timed: young runs are now cached by file, which shortens the same chain of loads |
| The client sends each key to its owner's gateway | Not built. It would remove the 28%, but multiplies connections by the number of owners and puts the key encoding in every client. In a large cluster each gateway then has too few lookups to share a head read, so one call a lookup remains |
| The client combines concurrent lookups | Not built. A connection in this workload has one lookup every 3 ms, so there is little to combine |

## The tail on an idle machine

Few I/O threads cut a lookup to 120 µs ([event-loops.md](event-loops.md)), and the p99 to 11 ms without stream readers. On `host` it is 19 to 24 ms.
One run each, on 12 to 16 million rows:

| Attempt | Result |
|---|---|
| ZGC on the nodes | Pauses fell from 20 to 7 ms at most, yet no second had a p99 below 14 ms. Not kept |
| Generational Shenandoah | The same floor, and 0.16 cores of collection against G1's 0.03. Not kept |
| 8 readers instead of 40 | The best seconds had 10 to 13 ms. Forty readers decode at once on the same 32 cores |
| A pause of 1.5 ms, and three or more event loops | p50 3.4 ms, best seconds 11 to 15 ms, one more core. Not kept |

A trace showed that about once a snapshot a gateway's head read takes over 4 ms, and that the first batch of a new snapshot takes 3 to 10 ms.
I suspected a lock in the Raft server and found none. Waiting for a core is likely, but was not confirmed.

## The first lookup

The first lookup on a new gateway loaded 1,192 classes. The warm-up now runs a lookup through a temporary gateway, which leaves 37.
