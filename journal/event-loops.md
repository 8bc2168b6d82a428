# I/O threads of a gateway and of the transport

## Problem

On `host`, the four nodes' Flight event loops took 2.7 of 7.6 cores, for 20,000 lookups and 1,280 commits a second and 40 readers.
No method stood out. A fifth was `finish_task_switch`, and the rest was ordinary gRPC code that ran about five times slower than in a
microbenchmark. Each node had eight event loops, so each loop woke for one message every 1.5 ms, on a virtual core that had been
halted, with cold caches. An earlier test of one thread a node had shown almost no gain ([lookup-path.md](lookup-path.md)), because it
ran on 8 saturated cores, which never halt.

## Measurements

`host` with 16 million rows (12 million in the last row) on an otherwise idle 32-core virtual machine, 32 s of warm-up and 15 s measured.
Cores by async-profiler. One run each, with ZGC, so compare rows only by large differences.

| Flight and transport threads | Changes per CPU-second | Flight: waiting; gRPC; replies | Transport | Lookup p50, p99 (ms) | Scan (ms) |
|---|---|---|---|---|---|
| 8 and 4 | 26,100 | 0.91; 0.77; 0.39 | 0.95 | 5.4, 28 | 293 |
| 2 and 2 | 29,600 | 0.50; 0.60; 0.21 | 0.92 | 5.3, 19 | 261 |
| 1 and 1, a poll every 0.7 ms, groups of 250 ms | 43,300 | 0.22; 0.29; 0.14 | 0.67 | 5.2, 18 | 268 |
| Packed by 32 connections, which gave 2 loops; groups of 250 ms | 35,400 | 0.47; 0.64; 0.25 | 0.95 | 6.5, 92 (a noisy host) | 938 |

I expected one loop to worsen the lookups' tail, since it also sends 20 MB of changelog for each snapshot. It did not: the tail has
other causes.

## Decisions

- **Packing.** A new connection goes to the first event loop with fewer than 64 connections that is under 60% busy. A fixed count of one
  would cap a large gateway at one core of network I/O. The first limit, 32, was too low, because a client also keeps idle connections. It was later [raised to 128](analyst-cpu.md).
- **Moderation.** Above 2,500 socket events a second, a loop polls every 0.8 ms. Senders then wake nobody, and replies need no
  `eventfd` write. If the rate falls under moderation, callers are waiting for their replies, and it is off for a second.
- **Traffic classes.** Small lookups and head reads have one connection and one I/O thread of their own at both ends. The answering side
  moves the socket at its first request, before any state is bound to a thread. Packing the transport was not built: its connections are
  opened while a node is idle, and on machines with a slow network stack one thread would halve its bandwidth.
- **No task for stored batches.** A changelog reader was woken up to six times a snapshot, each time on another thread. The thread that loads a
  file now sends it to all readers, and a reader moves to a task only to decode or filter. That stage was 0.09 to 0.12 cores before and 0.08 to 0.11 after: within the noise.

## The price

A connection cannot move between Flight event loops, because gRPC binds each stream to its loop. Up to 64 connections that were opened at an
idle moment and then all become busy share one thread. A facade that forwards to a replaceable loop would remove that limit; it was not built.

Scans of two columns gave 17.0 million rows a CPU-second on the idle machine afterwards, and 24.6 million on 16 busy cores before. The two
builds were not run alternately, so packing is neither shown nor excluded as the cause.
