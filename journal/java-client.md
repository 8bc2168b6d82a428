# The Java client's transport, failure detection and retries

All figures come from a shared 32-core machine with a load average of 50 to 120, so they are rough.

## gRPC directly, not `FlightClient`

Reading the source of Arrow 20's client showed three obstacles. `PutObserver.waitUntilStreamReady` is an empty `while`
loop, so every writer under backpressure would use a whole core. `FlightStream.next` has no timeout. And a batch can
only be sent from a live `VectorSchemaRoot`, so a retry buffer would hold reference-counted copies.

The client therefore uses `ClientCall` with byte arrays, and encodes and parses the four fields of `FlightData` itself.
A request is serialized once, and that array is its retry buffer; nothing in flight needs releasing. The price is one
copy between the heap and Netty in each direction. The two designs were not timed against each other. The unit tests
run against Arrow's stock server, which keeps the encoding compatible.

## Decompression

Million rows per CPU-second, for 9 integer and 5 string columns, starting from a received message on the heap. Three
alternating runs of 0.4 s each, after a warm-up.

| Codec | Rows a batch | Arrow's codec | Direct |
|---|---|---|---|
| zstd | 256 | 0.51 to 0.52 | 2.35 to 2.58 |
| zstd | 8,192 | 4.1 to 4.4 | 6.1 to 6.6 |
| LZ4 | 256 | 6.1 to 8.6 | 0.15 to 1.25 |
| LZ4 | 8,192 | 28 to 36 | 0.31 to 0.53 |

"Direct" for zstd keeps one `ZstdDecompressCtx` for a stream and decompresses from the message array into the Arrow
buffer. It is 4.7 times as fast on small batches, which are what a live changelog consists of.

The guess about LZ4 was wrong. Older Arrow versions used the slow commons-compress, so the first version read frames
with lz4-java's `LZ4FrameInputStream`. That was 5 to 100 times slower than Arrow 20, probably because it allocates
block buffers for each frame. The client now uses its own zstd path and Arrow's LZ4 codec. Arrow's LZ4 decodes at least
twice as fast as the best zstd path, which is worth weighing if readers' CPU ever matters more than network bytes.

## Noticing a paused gateway

A paused process keeps its connections open, and a healthy gateway can delay a commit for seconds or have no changes to send.

| Option | Why not |
|---|---|
| A deadline on each commit | Abandons a gateway that applies backpressure, and resends the load that it is shedding |
| gRPC keepalive | grpc-java has a minimum interval of 10 s, and a ping says nothing about the gateway's link to the cluster |
| A periodic check of every gateway | Costs server CPU also when replies are flowing |
| **A check only when a call has waited 350 ms in silence** | Chosen. Costs nothing on a busy stream, and under 3 calls a second for each gateway on idle ones |

The check shares the connection of the calls, so it also finds a dead connection to a live gateway. Any message from
the gateway counts as an answer. With no usable alternative the timeout is 10 s instead of 1 s, since leaving would
only repeat work on an overloaded server.

The first version had one "suspected" state for gateways that did not answer and for those that could not reach the
coordinator. But when the paused node is the coordinator leader, all gateways can be suspected at
once, so the client could go back to the paused one. They are now ranked: healthy, isolated, unresponsive.

The longest wait of any of 3 writers, 3 lookup sessions and 3 readers, on 3 nodes under light traffic, one fault a row:

| Fault | Node | Commit | Lookup | Reader |
|---|---|---|---|---|
| SIGSTOP | gateway only | 1.47 s | 1.39 s | 1.39 s |
| SIGSTOP | coordinator leader | 1.46 s | 1.43 s | 1.44 s |
| SIGSTOP | leader, committer and owner | 1.64 s | 1.41 s | 1.59 s |
| SIGKILL | gateway only | 0.26 s | 0.31 s | 0.30 s |
| SIGKILL | leader, committer and owner (two runs) | 0.92 s, 1.03 s | 0.60 s, 0.72 s | 0.66 s, 1.01 s |

An earlier run had waits of 5 and 10 s. The cause was not in the client: a coordinator leader that woke from a pause
failed every later append, so the next fault left no quorum.

## Resuming reads

Buffering a whole snapshot or bucket until its end marker needs unbounded memory. Instead the servers fix the row order
of a snapshot's changes and of an `ordered` scan. The client counts the rows that it delivered since the last marker,
and skips that many after a reconnection, without decompressing whole skipped batches.

## Unknown outcomes

A commit is sent only once its call is writable, so a refused connection never makes an outcome unknown. Once a commit
was sent completely on a call that ended without a refusal, any later failure is `COMMIT_UNKNOWN`, even
`INVALID_ARGUMENT`: limits depend on a gateway's memory, and the first gateway can still wake up and publish it.
