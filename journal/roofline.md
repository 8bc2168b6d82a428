# The roofline of the cluster

In 0.1.0, a change takes 2.9 µs of CPU on one node and 39 µs on 60 machines, without analysts. This entry measures what distribution must cost, with the bare
programs of `benchmarks/floors`, beside Foldlake's transport and file service of that version. [write-path-stages.md](write-path-stages.md) has the engine's stages.

## Method and noise

All peers are in one JVM, on loopback and one ext4 disk, on 3 threads of a 32-thread AMD EPYC virtual machine. A figure is the user and system time of all Java threads,
so it covers both ends, and neither the JIT compiler, the collector nor the kernel's journal thread. Other jobs kept the load average at 20 to 76.
**A figure that includes a wake-up varied by up to 1.9 times between runs**, and the five samples of a run typically by 20%. A ratio below 1.5 is within the noise.
The loops are hot, so they are lower bounds for a server.

## Floors

| Primitive, CPU time | Bare | Foldlake 0.1.0 |
|---|---|---|
| A task on another thread, and the wait for it | Platform threads 34 µs (5 on one core); virtual to virtual 5; platform to virtual 42 | 42 µs |
| A small call, alone | 40 µs; 60 with BoringSSL | Asynchronous 52 and 76; **blocking at both ends 211 and 216** |
| A small call, 32 in flight | 1.5 µs; 1.8 with BoringSSL | 4.8 and 4.7 |
| A byte of a call | 0.25 ns; BoringSSL 0.66; the JDK's TLS 1.1 | 0.44; 0.90; 1.3 |
| A put of 12 KiB to 3 replicas | Append 435 µs; overwrite 282; direct overwrite 212 | One object 938; **three objects 2,055** |
| A put of 192 KiB | 655; 650; 437 µs | 1,934; **3,447** |
| A byte of a put, for all 3 replicas, without TLS | 2.2; 1.9; 1.5 ns | 3.6 ns |
| A delivered Flight message, server only | 13 to 15 µs | Not measured alone |
| A delivered byte, server only | 0.39 ns; BoringSSL 0.65 | Not measured alone |

A wake-up of an idle core is the unit of cost here, about 20 µs: a lone call is two of them, and a blocking call adds four. Confined to one core, the same blocking call took 57 µs.
So the gain from fewer hand-offs is largest on half-idle virtual machines, which is what the cluster has, and a saturated benchmark machine will understate it.

## The floor of `dunmore`

Computed, not measured. At 4.15 snapshots a second on 60 owners, an owner has 1,600 changes in a snapshot.

| Part | Assumption | µs a change |
|---|---|---|
| Table engine | The floor of `peer` without its storage, sockets and committer; measured, it is 2.4 | 1.21 |
| Receive commits | 1,280 a second at half a call; 147 bytes | 0.15 |
| Calls | 4 fetches, a prepare and a publication for each owner; 97 bytes fetched | 0.29 |
| Puts | One for each owner and snapshot | 0.13 |
| Stored bytes | A third of today's 1,219, at 1.5 ns plus TLS for two copies | 0.94 |
| Delivered messages | 40 from each owner, with buckets assigned by owner | 0.33 |
| Delivered bytes | 2 KB for all readers | 1.30 |
| **Total** | Against 39 measured, and a target of 19 | **4.4** |

The cluster's small machines pay far more for a byte: 3 ns to send, 6.5 to receive and 4.3 to write. At those prices the same bytes take
21 µs of the whole machine's CPU, of which replicating and writing are 13. There, stored bytes are the largest lever.

## A running cluster costs far more than its hot parts

One run each of `--profile rehearsal --nodes 3 --memory 1500m --rows 1000000 --rate 10000 --readers 8 --warmup 45 --duration 20`, with the driver on the same 3 threads.

| For each snapshot of about 2,000 changes | Whole-table readers | `--reader-parallelism 16` |
|---|---|---|
| Server CPU | 214 ms | 344 ms |
| Of that: commit class; JIT compiler; Flight threads; transport threads | 79; 57; 30; 22 | 125; 121; 30; 31 |
| Calls; those that write a copy; syncs | 64; 28; 38 | 73; 29; 41 |
| Reads of the table from the coordinator, with their term checks | 2.2 | 15.9 |
| Delivery p99; its maximum in the first minute | 0.29 s; 3.9 s | 0.56 s; 23 s |

The transport threads took 340 µs for each call with its bytes, against 52 to 168 in the loops. The loops' prices explain about 16 of the commit class's 79 ms: three owners'
puts, a manifest and the engine, without the puts of merges. The rest was not profiled. Code that runs five times a second is compiled late and finds cold caches, which is the likely cause.
In the second run the writers fell behind too for 30 s, while 128 clients and three nodes started on the same threads.

## Gaps, largest first

The gains are estimates from the figures above.

| Rank | Gap | Size | Remedy |
|---|---|---|---|
| 1 | Compilation, and code that is not yet compiled | The compiler alone is 27 to 35% of the runs above, and a fifth of `rehearsal`. It shrinks in a long run | An AOT cache; less code in a round |
| 2 | Lone, blocking calls | 3 to 5 times a bare call, and 45 times a batched one. Fetches from 60 gateways are 3 to 8 µs a change | Few commit gateways; no hand-off for work that cannot block; one write for each peer |
| 3 | Puts and syncs | 5 times a bare append, and 8 to 10 times the floor; about 2 µs a change. 13 syncs for each owner and snapshot, merges and the manifest included, where its rows need 3 | One put, which saved 26 to 62% on 3 threads; then fewer hand-offs; then direct overwrites of recycled segments |
| 4 | Stored bytes | 2.4 times the floor for each; 1.5 µs a change here, and up to 13 on small machines | A deferred flush; a packed changelog |
| 5 | Streams of subtasks | 170 in place of 40 messages from each owner, at least 1 µs a change; 7 times the coordinator reads | Buckets assigned by owner; pushed publication |
| 6 | Copies in the transport | 0.2 ns a byte, or 0.2 µs a change | Last |

## What will not pay, and wrong guesses

- NIO and epoll did not differ beyond the noise, nor did `fsync` and `fdatasync` on an append.
- BoringSSL is the cheaper provider for bytes. It is on the nodes' class path, so Netty selects it already.
- A virtual thread is cheap only if a virtual thread wakes it. From a platform thread, such as an event loop, it costs as much as a platform thread.
- A bare append of 3 MiB first measured 24 ms, twice Foldlake's put. That file grew without limit. Truncated every 32 MiB, it takes 7 ms, so new page-cache
  memory is probably what costs on this virtual machine.
- A warm-up of 1.5 s left Foldlake's code partly compiled, above all on one core. The meter now waits for an idle compiler, for at most 10 s.

## All figures

CPU µs for an operation, as the median of five samples. The last two columns are from the first version of the programs: a warm-up of 1.5 s, and files and objects that were never deleted.

| Case | CPU | Range | Server threads | Earlier run | Earlier run on one core |
|---|---|---|---|---|---|
| hand-off: platform to platform | 34.1 | 26.8 to 38.0 |  | 47.3 | 5.4 |
| hand-off: platform to virtual | 42.3 | 34.1 to 45.5 |  | 46.9 | 7.7 |
| hand-off: virtual to virtual | 5.2 | 4.7 to 5.4 |  | 4.7 | 0.5 |
| hand-off: Foldlake's Scheduler | 42.0 | 34.6 to 43.5 |  | 46.4 | 10.8 |
| call of 256 bytes, 32 in flight: PLAIN, NIO | 2.0 | 1.6 to 2.0 | 1.0 | 2.7 | 1.1 |
| call of 256 bytes, 32 in flight: PLAIN, epoll | 1.5 | 1.5 to 1.7 | 0.7 | 3.1 | 1.0 |
| call of 256 bytes, 32 in flight: PLAIN, Foldlake's Transport, asynchronous | 4.8 | 4.6 to 6.5 |  | 8.3 | 24.2 |
| call of 256 bytes, 32 in flight: JDK, NIO | 1.9 | 1.9 to 2.1 | 1.0 | 4.5 | 13.8 |
| call of 256 bytes, 32 in flight: JDK, epoll | 2.1 | 1.9 to 2.2 | 1.1 | 3.7 | 2.6 |
| call of 256 bytes, 32 in flight: JDK, Foldlake's Transport, asynchronous | 4.5 | 4.0 to 5.1 |  | 9.3 | 17.2 |
| call of 256 bytes, 32 in flight: BORINGSSL, NIO | 1.8 | 1.7 to 2.2 | 0.9 | 3.7 | 1.6 |
| call of 256 bytes, 32 in flight: BORINGSSL, epoll | 1.8 | 1.7 to 2.0 | 0.9 | 3.9 | 1.3 |
| call of 256 bytes, 32 in flight: BORINGSSL, Foldlake's Transport, asynchronous | 4.7 | 4.6 to 5.0 |  | 7.0 | 8.4 |
| call of 256 bytes, 1 in flight: PLAIN, blocking socket | 37.8 | 32.7 to 40.0 | 17.1 | 72.7 | 18.0 |
| call of 256 bytes, 1 in flight: PLAIN, NIO | 44.5 | 42.0 to 46.5 | 21.8 | 66.6 | 22.0 |
| call of 256 bytes, 1 in flight: PLAIN, epoll | 40.5 | 37.1 to 43.0 | 20.3 | 78.6 | 21.1 |
| call of 256 bytes, 1 in flight: PLAIN, Foldlake's Transport, asynchronous | 51.9 | 46.4 to 57.2 |  | 72.4 | 30.3 |
| call of 256 bytes, 1 in flight: PLAIN, Foldlake's Transport, blocking | 211.3 | 170.9 to 263.3 |  | 202.5 | 56.7 |
| call of 256 bytes, 1 in flight: JDK, NIO | 52.5 | 51.4 to 54.0 | 25.8 | 76.0 | 30.4 |
| call of 256 bytes, 1 in flight: JDK, epoll | 53.0 | 47.7 to 54.9 | 26.7 | 77.5 | 23.9 |
| call of 256 bytes, 1 in flight: JDK, Foldlake's Transport, asynchronous | 69.7 | 54.4 to 75.1 |  | 91.2 | 34.8 |
| call of 256 bytes, 1 in flight: JDK, Foldlake's Transport, blocking | 162.5 | 150.8 to 187.7 |  | 243.8 | 66.5 |
| call of 256 bytes, 1 in flight: BORINGSSL, NIO | 66.9 | 61.9 to 71.8 | 31.4 | 78.9 | 24.2 |
| call of 256 bytes, 1 in flight: BORINGSSL, epoll | 60.2 | 54.2 to 65.6 | 30.8 | 85.0 | 22.5 |
| call of 256 bytes, 1 in flight: BORINGSSL, Foldlake's Transport, asynchronous | 75.7 | 67.2 to 90.7 |  | 97.6 | 26.4 |
| call of 256 bytes, 1 in flight: BORINGSSL, Foldlake's Transport, blocking | 216.2 | 207.5 to 226.1 |  | 228.2 | 57.9 |
| call of 262144 bytes, 1 in flight: PLAIN, blocking socket | 102.7 | 94.9 to 125.7 | 46.8 | 123.7 | 51.6 |
| call of 262144 bytes, 1 in flight: PLAIN, NIO | 102.5 | 93.6 to 111.5 | 49.3 | 161.3 | 57.7 |
| call of 262144 bytes, 1 in flight: PLAIN, epoll | 106.9 | 102.7 to 113.0 | 48.3 | 136.2 | 66.0 |
| call of 262144 bytes, 1 in flight: PLAIN, Foldlake's Transport, asynchronous | 167.9 | 159.8 to 177.9 |  | 234.2 | 118.8 |
| call of 262144 bytes, 1 in flight: PLAIN, Foldlake's Transport, blocking | 319.7 | 315.8 to 348.1 |  | 357.5 | 167.5 |
| call of 262144 bytes, 1 in flight: JDK, NIO | 354.3 | 322.5 to 384.2 | 188.2 | 381.8 | 280.9 |
| call of 262144 bytes, 1 in flight: JDK, epoll | 337.1 | 332.5 to 353.7 | 184.3 | 355.4 | 269.9 |
| call of 262144 bytes, 1 in flight: JDK, Foldlake's Transport, asynchronous | 421.4 | 397.5 to 438.4 |  | 477.4 | 358.3 |
| call of 262144 bytes, 1 in flight: JDK, Foldlake's Transport, blocking | 582.4 | 551.9 to 683.3 |  | 688.7 | 374.3 |
| call of 262144 bytes, 1 in flight: BORINGSSL, NIO | 226.5 | 211.0 to 241.7 | 105.0 | 258.0 | 165.9 |
| call of 262144 bytes, 1 in flight: BORINGSSL, epoll | 232.4 | 220.7 to 256.5 | 116.2 | 262.0 | 185.0 |
| call of 262144 bytes, 1 in flight: BORINGSSL, Foldlake's Transport, asynchronous | 311.0 | 287.5 to 424.1 |  | 329.1 | 234.8 |
| call of 262144 bytes, 1 in flight: BORINGSSL, Foldlake's Transport, blocking | 446.9 | 443.7 to 490.7 |  | 541.1 | 253.4 |
| delivery of 1024 bytes: PLAIN, gRPC | 24.2 | 19.7 to 27.1 | 14.9 | 22.2 | 27.9 |
| delivery of 1024 bytes: PLAIN, Flight | 23.4 | 22.1 to 25.7 | 14.7 | 35.9 | 58.3 |
| delivery of 1024 bytes: BORINGSSL, gRPC | 24.3 | 23.7 to 28.3 | 13.3 | 23.8 | 38.3 |
| delivery of 1024 bytes: BORINGSSL, Flight | 25.6 | 23.5 to 29.0 | 13.3 | 28.2 | 46.8 |
| delivery of 16384 bytes: PLAIN, gRPC | 25.4 | 23.5 to 31.8 | 14.6 | 25.6 | 19.4 |
| delivery of 16384 bytes: PLAIN, Flight | 30.8 | 28.8 to 35.8 | 18.5 | 30.5 | 21.5 |
| delivery of 16384 bytes: BORINGSSL, gRPC | 38.9 | 36.2 to 40.5 | 20.6 | 35.6 | 28.9 |
| delivery of 16384 bytes: BORINGSSL, Flight | 44.8 | 42.8 to 49.8 | 24.8 | 44.2 | 28.0 |
| delivery of 262144 bytes: PLAIN, gRPC | 232.4 | 221.8 to 270.7 | 138.5 | 298.6 | 251.7 |
| delivery of 262144 bytes: PLAIN, Flight | 206.8 | 177.6 to 209.0 | 116.7 | 190.6 | 162.0 |
| delivery of 262144 bytes: BORINGSSL, gRPC | 404.7 | 373.0 to 485.2 | 218.9 | 423.4 | 418.3 |
| delivery of 262144 bytes: BORINGSSL, Flight | 350.8 | 314.9 to 384.2 | 183.9 | 348.6 | 365.4 |
| put of 12288 bytes: APPEND_FSYNC | 383.9 | 348.7 to 461.6 | 224.2 | 466.2 | 318.0 |
| put of 12288 bytes: APPEND_FDATASYNC | 434.6 | 360.7 to 531.7 | 259.6 | 465.4 | 336.2 |
| put of 12288 bytes: OVERWRITE_FDATASYNC | 282.4 | 247.0 to 391.5 | 174.3 | 302.6 | 170.6 |
| put of 12288 bytes: OVERWRITE_DIRECT_FDATASYNC | 211.9 | 205.2 to 223.2 | 120.5 | 233.9 | 141.1 |
| put of 12288 bytes: Foldlake's ReplicatedObjectStore, object count 3 | 2055.3 | 1720.7 to 8060.9 |  | 2618.1 | 3362.7 |
| put of 12288 bytes: Foldlake's ReplicatedObjectStore, object count 1 | 937.8 | 752.9 to 1116.9 |  | 997.6 | 1583.3 |
| put of 196608 bytes: APPEND_FSYNC | 731.8 | 631.3 to 811.3 | 459.7 | 756.7 | 591.4 |
| put of 196608 bytes: APPEND_FDATASYNC | 655.2 | 610.7 to 763.3 | 405.0 | 786.3 | 576.9 |
| put of 196608 bytes: OVERWRITE_FDATASYNC | 649.8 | 476.8 to 715.9 | 382.8 | 495.3 | 423.3 |
| put of 196608 bytes: OVERWRITE_DIRECT_FDATASYNC | 437.4 | 359.6 to 720.7 | 251.7 | 465.9 | 238.0 |
| put of 196608 bytes: Foldlake's ReplicatedObjectStore, object count 3 | 3447.3 | 2575.7 to 3647.1 |  | 3374.7 | 4183.6 |
| put of 196608 bytes: Foldlake's ReplicatedObjectStore, object count 1 | 1934.3 | 1635.7 to 2243.7 |  | 2511.0 | 1354.2 |
| put of 3145728 bytes: APPEND_FSYNC | 7677.9 | 6746.0 to 8604.0 | 4174.2 | 24282.0 | 20660.1 |
| put of 3145728 bytes: APPEND_FDATASYNC | 7196.5 | 7006.2 to 8057.4 | 3860.5 | 24473.2 | 22167.2 |
| put of 3145728 bytes: OVERWRITE_FDATASYNC | 6265.5 | 6184.4 to 7280.9 | 3242.9 | 5911.4 | 5565.0 |
| put of 3145728 bytes: OVERWRITE_DIRECT_FDATASYNC | 4924.3 | 4178.7 to 5107.0 | 2355.3 | 4196.2 | 4030.2 |
| put of 3145728 bytes: Foldlake's ReplicatedObjectStore, object count 3 | 11121.5 | 10756.9 to 12443.7 |  | 20915.6 | 17273.6 |
| put of 3145728 bytes: Foldlake's ReplicatedObjectStore, object count 1 | 12161.4 | 10283.3 to 12551.7 |  | 13336.9 | 13235.2 |
