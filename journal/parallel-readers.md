# Why new and parallel readers are late

## The first profile

**Method.** Commit ae3bf1c1, `rehearsal` with 4 nodes, 64 buckets, 2 million rows and 25,000 changes/s; 30 s of warm-up and 20 s measured.
Nodes and driver shared five cores of a busy machine, at times with a build. Each row is one run.

| Subtasks of each of 40 jobs | Changes/s | Server; driver cores | Delivery p99 | Longest delivery with warm-up | Table reads from the coordinator |
|---|---|---|---|---|---|
| 1 | 25,051 | 0.87; 0.46 | 260 ms | 2.6 s | 512 |
| 4 | 19,040 | 1.96; 2.95 | 22 s | 44 s | 2,040 |
| 16 | 8,862 | 2.57; 1.97 | 26 s | 49 s | 4,733 |

| Guess | Finding |
|---|---|
| Encoding the selected buckets | Not the first limit: with 4 subtasks nothing was converted |
| The lower class of lagging readers | Not in the one profile. Whole-table readers were up to 37 s late, while the streams took 48 samples on two nodes |
| The client's decoding | In that run, unpacking took 7,592 of the driver's 11,800 samples on the reading threads alone, and the JIT compiler 378. The readers then caught up 274 snapshots within 10 s. The likely cause is that 40 threads in profiled code starve the compiler |
| Each client's fixed costs | With 8 subtasks, the 320 timer threads took a fifth of the driver's CPU at the start. Each reader also calls `locate_buckets` every 2 s, at two coordinator reads |

One full-row reader that shared four cores with its node caught up at 2.67 million changelog rows/s, or about 1.4 million changes/s
(`--profile reads --phases CATCH_UP`, one run of 10 s).

The first changes were a semaphore around all decoding, one timer thread for a process, a routing version in the markers, hints over open connections,
and row masks for other buckets. They were not measured one by one. The semaphore and the masks were wrong as first built.

**Method below.** `rehearsal` with 64 buckets and 15,000 changes/s on three warm nodes with TLS, which shared two cores. The driver had two others, and each run was a new process.
The machine's load average was over 100, and equal runs differ by 20%. Each row is one run.

## A storm of health checks

A stream that was silent for 350 ms sent a health check and asked a second gateway for its report. A call costs several messages, so with 640 subtasks one slow
snapshot made the next slower. A changelog stream now sends its check at 900 ms, the latest time that keeps the failover at 1.35 s. It asks for the report only if the check is unanswered.

| 40 jobs | Changes/s | Delivery p50, p99 | Longest with warm-up | Server ms a snapshot, without the compiler |
|---|---|---|---|---|
| Of 1 subtask | 15,049 | 168, 285 ms | 2.1 s | 85 |
| Of 16, checks at 350 ms | 2,153 | 30, 46 s | 89 s | 948 |
| Of 16, at 900 ms; three runs | 17,681; 14,918; 15,035 | 2.5, 11 s; 248, 397 ms; 315, 500 ms | 24; 9.8; 8.5 s | 192; 216; 167 |

Heartbeats on idle streams would be cheaper still, and need a protocol change. Sharing one connection pool among a process's clients was not built: the benchmark's jobs
would share it, whereas Flink jobs have a class loader each.

## A convoy on the semaphore

In `dunmore` on 60 machines, subtasks on 3 of 12 drivers stopped for up to 260 s. Thread dumps showed over 400 gRPC threads with one-row lookup replies in the queue of the fair semaphore.
Each handover needs a thread to wake, which took milliseconds there, and the readers got 1% of the permits. `rehearsal` has no lookups, so it had not shown that.
**Wrong guesses** before the dumps: the class of lagging readers, flow control with small windows, and TCP retransmission. The drivers' numbers ruled out an owner, since the late subtasks had different buckets.

Then only packed messages of at least 64 KiB took a permit, [now 4 KiB](cold-readers.md), and the semaphore is unfair. Locally, fairness alone took 53 of a driver's 1,399 samples, against 8 of 1,447.
The unpackers are pooled, so that their scratch arrays stay in the cache.

## Masks or conversions

20 jobs of 16 subtasks. Samples are of 4 ms, over 15 s.

| Other buckets' rows | Client µs a change | Unpacking, samples | Server ms a snapshot, without the compiler | Conversions, samples |
|---|---|---|---|---|
| Masked up to half of a batch, or 16 KiB; two runs | 31; 33 | 257; 276 | 134; 116 | 163; 94 |
| Never masked | 23 | 69 | 152 | 195 |
| None: 20 readers of the whole table | 9 | 92 | 80 | 0 |

Every stream pays for its masked rows, and all streams share a conversion. The limits are now a third of a batch or 4 KiB, the estimated break-even for three jobs. That setting was not measured by itself.

## The server's cost: target missed

40 jobs of 16 subtasks cost 2 to 2.5 times the server CPU of whole-table readers here, against a target of 1.2. Jobs of 64 were not run. Of a profile at 208 ms a snapshot, flushing
about 720 messages took 37 ms, of which system calls and TLS took 21. Preparing them took 12 ms, and conversions 9. So a message costs about 70 µs, and the kernel and TLS alone would give 1.2 times.
The ratio falls with the rate. At 150,000 changes/s on four cores, contiguous bucket ranges used 1.3 cores against 0.86, with 3.5 snapshots a second against 5, and a delivery p99 of 1.8 s against 0.4.
In another run it was 3.8 s, and the whole-table readers, whose process had only the C1 compiler, were still 16 s late from their start.
In `dunmore` on 60 machines, conversions took 0.5% of the servers' CPU, changelog streams' own steps 1.4%, and all flushes, also those of lookups, 8.5%.

Storing a batch for each group of buckets would remove the conversions, for [50% more time to write](packed-changelog.md#the-file) in every commit. It was not built.

## The first seconds

| Cause | Finding |
|---|---|
| The benchmark's driver | G1 expanded its heap from 3 to 4.9 and 10.5 GB, and pre-touched that within pauses of 0.5 and 1.8 s. It now grows by single regions; the longest pause was 150 ms |
| Cold code in the client | The compiler took 27% of the driver's first 7 s. One reader's first pass ran at half its later rate |
| Connections | A starved client still suspects its gateways, and opens connections for reports and probes. TLS and HTTP/2 threads took 40% of those seconds |

The last two remain. With 640 subtasks in one new process on two cores, the longest delivery was 10 and 19 s. With 320 it was 2.0 to 3.7 s, and with 20 readers of the whole table 0.9 s.

## One reader

A reader of all columns that does nothing with them, beside an idle node on four cores, read 2.35 million changes six times: at 1.25 million a second, and then at 2.3 to 3.6.
That is 540 to 930 ns of client CPU a change. Beside 100,000 changes/s of commits, and hashing each row, it read 3.2 million rows or about 1.7 million changes a second.

Unpacking is a quarter of a driver's CPU in `dunmore`. Reading bitmaps a word at a time and four narrow values with one load cut it by 12%: medians of 18.6 and 19.6 ms
against 16.4 and 17.2 for 142,000 rows, alternating in one process. For batches of megabytes, Netty's pool frees and zeroes a chunk each time, which is a sixth of the decoding.
Reusing the last buffer would be unsafe: a caller can retain it in another allocator, which its reference count does not show.

## Equal filters

Streams with equal filters, columns and buckets share the selection and its encoding, through the cache of conversions. A filter with one stream stays outside it, since an entry
counts 16 KiB, and thousands of filters on single keys would evict the files. Five readers now convert as many bytes as two; the CPU time was not measured.

## Flink

Two jobs of 16 subtasks ran on four task manager processes, and summed the charges by status into a table each. Three nodes took 30,000 changes/s for 35 s, and all shared four cores.
Both results equalled a scan of the table after the traffic. The nodes had 48 open calls in all, and converted 4.3 MB of the 357 MB that they sent. The jobs' lag was not measured.

## 16 and 64 subtasks: target missed

Three nodes without TLS and a driver with only the C1 compiler shared four cores. The subtasks had contiguous buckets, so each had a stream from every node, and nearly all batches were converted.
Cores are without the compiler.

| Changes/s | Subtasks of each of 40 jobs | Server cores | Ratio | Delivery p99 |
|---|---|---|---|---|
| 75,000 | 1, before and after the others | 0.64; 0.63 | | 307; 299 ms |
| 75,000 | 16 | 0.97 | 1.5 | 508 ms |
| 75,000 | 64 | 1.53 | 2.4 | 40 s: the 2,560 reading threads and the nodes saturated the cores |
| 150,000 | 1; two runs | 1.12; 0.91 | | 6.1 s; 561 ms |
| 150,000 | 16; two runs | 1.46; 1.20 | 1.3; 1.3 | 1,090; 713 ms |

In a third run at 150,000 changes/s, commits stalled for 30 s with 16 subtasks, while another process exhausted the machine's memory.
Of the 0.9 cores that 64 subtasks added, conversions and the streams' steps took about 0.5, event loops 0.16 and the collector 0.13. The targets of 1.2 and 1.5 times remain missed.

## Masks for selections with one stream

The jobs of `peak` differ in their columns and parallelism, so that few conversions are shared. On 15 machines they took 7.7% of the servers' CPU.
A stream whose selection no other has now gets masks for up to two thirds of a batch. `peak` on four local nodes, with 20 buckets, 30,000 changes/s and 24 jobs of 3 subtasks, for 20 s:

| Masked at most | Converted; sent MB | Server ms a snapshot: delivery threads; event loops | Client µs a change | Commit p99; delivery p99, ms |
|---|---|---|---|---|
| A third; two runs | 146; 530, and 147; 542 | 38.8; 17.4, and 29.9; 17.8 | 7.9, and 8.0 | 236; 276, and 241; 281 |
| Two thirds; two runs | 58; 624, and 53; 620 | 27.0; 18.2, and 25.5; 17.5 | 9.1, and 8.6 | 261; 315, and 257; 301 |

The servers save about 8 ms a snapshot and the clients pay 5. The latency did not improve. It was kept because the servers of `peak` were saturated, and its drivers at 30%.

## Readers of small tables

With 75 side tables on 15 machines, 14 gateways polled each table's committer. Every reader sent `locate_buckets` to the next gateway every 2 s, and each gateway that answered opened a session.
Readers and writers now ask the gateway of their stream. A single stream has no routing version, so its reader takes a snapshot of one message as proof that the table still has one owner, and then asks every 30 s.

One run each of 15 s, with 12 side tables on six nodes: `committer_open` fell from 12 calls to 0, `committer_poll` from 1,938 to 1,456, and `get_table_by_name` from 80 to 16.
Reading such a table at its owner would also save a poll and a fetch for each snapshot, and was not built.
