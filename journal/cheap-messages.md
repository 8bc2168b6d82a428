# Cheap messages

In a profile of `rehearsal`, with 414 calls a snapshot, the transport's threads took 19% of the servers' CPU and the timer thread 1.3%.
No part dominated: the codec took 4.9% on all threads, `epoll_wait` 3.1%, `sendto` 2.9%, the rest of the write path 2.0%, and waking event loops 0.8%.

## Method

CPU profiles of 25 s of all nodes in `--profile rehearsal --nodes 6 --memory 1400m --rows 1000000 --buckets 96 --rate 20000 --readers 8 --warmup 45 --duration 35`,
on 4 threads with the driver, without TLS, at about 120 calls a snapshot. The builds differ only in the transport's jar. Other jobs kept the load average at 55 to 180,
so **changes per CPU-second varied by 20% for one build, and show no gain**. Shares of the profile are steadier. "Messaging" is the I/O threads with their
asynchronous handlers, encoding and sending on other threads, and the timer.

| Build, in the order of the runs | I/O threads | Codec | Messaging | Changes per CPU-second | Delivery p99 |
|---|---|---|---|---|---|
| Before | 14.2% | 5.1% | 19.6% | 10,371 | 424 ms |
| Steps 1 and 2 | 11.2% | 4.7% | 17.3% | 9,911 | 363 ms |
| Steps 1 to 3 | 11.6% | 3.6% | 17.3% | 9,855 | 371 ms |
| Steps 1 to 3 | 10.9% | 3.5% | 16.2% | 11,347 | 393 ms |
| Steps 1 to 3 | 10.5% | 3.5% | 16.0% | 11,583 | 326 ms |
| Before | 13.0% | 4.9% | 18.4% | 11,192 | 326 ms |
| Before | 12.1% | 5.0% | 17.2% | 12,516 | 342 ms |
| Steps 1 to 3, four commit loops in place of one | 11.8% | 3.6% | 17.3% | 11,408 | 381 ms |

## 1. One liveness timer for an event loop

Each calling connection had a timer of 250 ms, so a peer that is called every 200 or 500 ms cost about one more wake-up a call. `LivenessTicker` checks all connections
of a loop in one, with the same limits. It was not measured by itself.

## 2. Direct writes

`DirectWriter` lets a task frame, encrypt and send a message if the socket is idle. That took 58% of the messages above. CPU µs of a call of 256 bytes in
`benchmarks/floors`, alternately:

| Call | Before | Steps 1 and 2 |
|---|---|---|
| Blocking at both ends | 169, 210, 219 | 129, 145, 129 |
| The same with BoringSSL | 153, 207, 264 | 137, 137, 133 |
| Asynchronous, 32 in flight | 3.9, 4.6, 5.0 | 3.9, 5.6, 5.7 |

The last row is up to 1 µs worse, perhaps because the event loop now takes a monitor for each message.

- Netty closes its descriptor without a hook, and its epoll channel is final. A caller could then write to a reused number, so it writes to a `dup`.
  The JDK's channel is safe against that, but has neither `TCP_INFO` nor `TCP_NOTSENT_LOWAT`.
- The first draft took its buffers from Netty's pool. A preempted task would have held the arena's lock against the control loop.
- A preempted writer delays its connection. So lookups never write directly, nor does a commit task on a control connection, which carries heartbeats.

## 3. Records as arrays

| Bytes of a call with its answer | Maps | Arrays |
|---|---|---|
| `owner.prepare` | 16,623 | 7,425 |
| `committer.submit` | 3,749 | 1,470 |
| `coordinator.heartbeat` | 760 | 209 |

Jackson's `JsonFormat.Shape.ARRAY` was tried first, and failed two tests: it skips surplus elements silently, and cannot decode a recursive record, as `ColumnType` is.
`PositionalRecords` is a Jackson module that replaces only the code for records. It reads fields through `VarHandle`s, since reflective accessors were a fifth of encoding.
Kryo and Fory were not measured.

## Not done

| Candidate | Share | Reason |
|---|---|---|
| Fewer commit loops | About 0.8% in one run, within the noise | Machines of under 8 cores already have one, and large nodes need more for TLS |
| Timers that wake no thread | The timer takes 1.7%, of which an estimated half serves cancelled timers | The likely source is `ParallelLoop`'s 2 ms. Arming and cancelling without a wake-up needs `timerfd`, so a second implementation |
| Fewer peer probes | 6% of the calls | Counting other answers as probes would delay detection by up to a round |
| Larger allocator chunks | 0.2% with four loops, none with one | Probably a 256 KiB buffer makes Netty free and zero a 1 MiB chunk. Larger ones cost idle storage nodes memory |
| `NoSuchFileException` in `Disk.findFileSizeBytes` | 0.9% of `rehearsal`, and the only frequent stack trace | `LocalDisk` has since got its own implementation |

Local calls already skip the codec, and BoringSSL is already the provider.
