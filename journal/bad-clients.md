# Bounding bad clients

## Problem

Each stream was bounded, and so were the bytes of messages in transit. That was assumed to be nearly enough. It was not: a node with `--memory 768m` (260 MiB of heap)
was run against each of these clients, with another client trying to work meanwhile. `BadClientTest` now holds them.

| Client | Before | Cause | Change |
|---|---|---|---|
| 30 each of: a 20 MiB dictionary, 2 million lookup keys, both compressed to kilobytes, and a 1 MB request of empty objects | Heap exhausted; the node exits | Memory that outlives its message was not counted | `retainBytes` counts dictionaries, queued keys, and requests at 23 times their text |
| 300 messages that stop after 900 KiB | Direct memory exhausted | A call under 1 MiB was never refused, however many there were | That guarantee is now 16 KiB; calls up to 1 MiB share a reserve of an eighth |
| 200 scans and change streams that are never read | Every other read got `BACKPRESSURE` for the 30 s that it retried | Nothing took memory back | `StallMonitor` |
| 40 commits of 3 MB that never finish | Every other commit got `BACKPRESSURE` for 30 s | A commit spilled only its own rows | A commit that has waited 0.5 s spills the others |
| 4 connections **without a token** that start calls and read nothing | Heap exhausted after about 270,000 calls | Refusals queued without bound, and HTTP/2 streams had no limit | `CallDispatcher` refuses on the event loop and closes the connection. 200 such connections now add 4 MiB of resident memory and 2 threads |
| 20 streams of valid lookups, 30 MB of rows each | Heap exhausted | Replies were neither admitted nor counted | `HeapGuard` before rows are gathered, and `retainBytes` until they are sent |

The last two were found only after the first tests passed, by trying what they did not cover. The lookups also showed that one client's oversized request failed
every request that had been combined with it; such a batch is now halved until the request is alone.

After all ten tests, the peak resident memory was at first 752 to 785 MiB, against the limit of 768 MiB. That was before the `MALLOC` settings of `cluster start` and the changes of the next section.

## Direct memory was still exhausted

On a loaded machine with 32 visible cores, the node reached `MaxDirectMemorySize` (204 MiB) during the truncated messages and hung. Two of two repetitions reached it too, and failed 4 of the 10 tests.
The causes below come from the stack traces and from Netty's code; their shares were not measured separately.

| Cause | Change |
|---|---|
| HTTP/2 answers an error with a flush, for which TLS allocates, fails and reports an error: an unbounded recursion that sleeps in `Bits.reserveMemory` with the arena's lock | `AllocationFailureHandler` closes the socket and drops further output |
| The real pool was checked only when a message crossed a multiple of 1 MiB, which 900 KiB never does | Every frame past 16 KiB is checked. The pool is measured again only when half of its free bytes have been allocated, so a check is usually one volatile read |
| Pinned bytes omit partly used pages and thread caches (64 buffers of each size class in each of 8 event loops), and one arena cannot use another's free pages | Pages in use are measured. The number of arenas and cached buffers follows the limit: 1 and 16 at 768m |
| The margin of 48 MiB left 28 MiB for free pages, the transport and the disk | The margin follows the JVM's limit: 24 MiB at 768m |
| A frame spans two TLS records, and the decoder concatenates them, so a message retained up to twice its size | `FrameAligner` copies such a payload into a buffer of its size. Only TLS connections have it |
| gRPC reports no bytes before a call requests a message, and frees a refused call only in a later task | `ReadLimiter` pauses each reading socket for 50 ms at 4 MiB past the margin, and closes it at 16 MiB |

Closing at once instead of pausing would disconnect good clients in every short overflow. Refusing by allocated chunks would refuse for ever once each chunk holds one long-lived buffer.
So a client that fragments the chunks on purpose may still make an allocation fail, which then closes a connection. `AllocationFailureTest` lowers the JVM's limit to test that on a real node;
it does not provoke the recursion, which `MemoryHandlersTest` injects.

With these changes, direct memory peaked at 149 to 157 MiB and resident memory at 605 MiB or less, in eight concurrent runs on a shared machine. But 2 of 14 runs exhausted the **heap** during the abandoned commits.
A commit that waits for staging memory holds its decompressed message and its decoded rows, and only the first was counted. With 60 commits sent together, the node exited in 3 of 3 runs, and in none
of 3 once `RowDecoder` counted both. Uncompressed messages are not on the heap, so their path is unchanged.

That was not all: 1 of the next 18 runs exhausted the heap too. Its dump held 37 staged batches where the budget allows 16, and 11 tasks that were spilling. A discarded commit returned its budget but
kept its rows while anything referred to its call, and every waiting commit spilled others, each with an uncounted copy. Now the rows are dropped, and one task spills at a time.

## Taking memory back

| Option | Result |
|---|---|
| A timeout for every stalled stream | Ends a Flink job under backpressure, or `scan \| less`, although nobody needs the memory |
| **End stalled calls only while others are being refused** | Chosen: after 5 s, half of them each second, the longest first |
| Abort abandoned commits in the same way | Loses the work of a slow writer. Spilling frees the same memory and loses nothing |

A status for a client that does not read would wait behind the unread messages and free nothing, and grpc-java has no public way to reset one stream, so its connection is closed.
Progress means 32 KiB, since otherwise a byte a second holds memory for ever. A first version also ended lookup streams that were waiting for the gateway itself.

## Connections

A plain limit turns a flood into an outage: the flood holds the slots. So a connection is pending until its first authenticated request, and a new one displaces the oldest pending one of
the host that has the most. The JDK's HTTP server gives a connection a thread from its first byte and has no hook to close one; interrupting that thread closes its channel. `HttpRequestExecutor`
does so only before authentication and inside a socket write, because an interrupt anywhere else could close a shared file. [bugs/unread-headers.md](bugs/unread-headers.md) extends that to response headers.

## A test that tested nothing

The first never-reading clients held no memory, and the test waited 90 s for an eviction. gRPC does not deliver the request of a `DoGet` until the client half-closes, which the
hand-written HTTP/2 client did not do. The oversized requests in another test had not been delivered either, and that test passed. The gateway's `gateway_sent_bytes` showed it.
