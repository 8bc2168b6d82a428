# The node-to-node transport

**Problem.** One transport carries heartbeats and Raft appends, whose timeouts are a few hundred milliseconds, and objects of
up to 512 MiB. A byte should be copied once on each side, and a partition must not leave a dead connection in use.

| Option | Assessment |
|---|---|
| gRPC, which Flight already brings | Not built. Storage-only nodes would load it, and it copies payloads through protobuf |
| Separate connections for small and large calls | Not built. The caller does not know the size of the answer |
| One connection, with frames of three size classes that take turns | Chosen. At most three messages are partly received, and `TCP_NOTSENT_LOWAT` keeps the backlog in the lanes and out of the kernel |

Measured with both ends in one process, on loopback, on a 32-core virtual machine at a load average of about 10; three runs each.

| Case | Result |
|---|---|
| 1 MiB requests, one at a time | 0.98 to 1.04 ns of CPU a byte for both ends, with checksums. Plain TCP takes about 0.5 |
| 100-byte call beside a stream of 64 MiB calls, each of which takes 34 to 40 ms | p50 0.3 ms, p99 0.5 to 2.2 ms, maximum 9 ms |
| 100-byte calls, one at a time | 164 to 216 µs of CPU; a blocking socket round trip took 23 to 70 |
| The same, with an earlier timeout pending, so that the timer thread sleeps on | 120 to 188 µs |
| 100-byte calls, 32 in flight | 10 to 17 µs |

So a lone small call pays for waking threads and not for encoding, and callers should batch. A blocking handler wakes one more
thread, which added 20 to 80 µs.

**Silent connections.** TCP's retransmission interval doubles during a partition, so an old connection can stay silent long after
the network heals. Closing it after a second would fail calls to a peer that is only pausing. A silent connection is therefore
retired: it keeps its calls, and new ones open another. With a proxy that stalls the open connection, the test of this took
1.2 s in all, with calls of 300 ms. Real packet loss has not been tested.

**Background threads.** HotSpot ignores thread priorities on Linux, so background threads call `nice(10)`. A new thread inherits
that value and cannot lower it, so a task that a background thread starts is handed over through the timer thread, and the
I/O threads start eagerly.

**A failure.** The first record codec disabled Jackson's getter detection to leave out a record's `getX` methods. That also hid the
component accessors, and every record was encoded as an empty map. It now uses a naming strategy that accepts components only.
