# One put for each owner and snapshot

## Problem

In `rehearsal`, a snapshot of 16 owners took 123 remote writes and 125 syncs. Receiving puts was 11.3% of all server CPU and sending them 2.2%, without their share of
the transport's threads and of thread switches. An owner's data, changelog and position lists each had a task, a random placement group and three syncs.

## One sync against a later copy

Changelog is kept for 24 hours by default and young data for one, so a segment with both must have its changelog copied out. A C probe on one thread, with ext4 on a busy
virtual machine, wrote 100 pairs of objects. The copy reads from the disk and syncs each MiB. µs of CPU for a pair, three rounds:

| Size of each object | Two segments | One segment | The later copy |
|---|---|---|---|
| 4 KiB | 286, 313, 215 | 147, 92, 98 | 33, 30, 23 |
| 32 KiB | 402, 246, 189 | 174, 153, 127 | 78, 82, 69 |
| 64 KiB | 415, 322, 239 | 195, 201, 134 | 115, 132, 128 |
| 128 KiB | 380, 347, 394 | 231, 184, 190 | 216, 199, 209 |
| 256 KiB | 475, 514, 502 | 345, 353, 309 | 429, 418, 377 |

The costs are about equal between 64 and 128 KiB. The limit for sharing is 128 KiB, since a commit waits for the sync and not for the copy.
**No benchmark pays for that copy**: their retention is 30 and 60 s, so both kinds expire before it is due. With the default retention, shared changelog is written twice.

## Result

`--profile rehearsal --nodes 6 --memory 1500m --rows 2000000 --buckets 96 --rate 37500 --readers 8 --warmup 40 --duration 25`, profiled, with the driver on the same 4 threads,
at a load average of 60 to 150. There are only two runs of each build, interleaved. The first two columns are the parent of 6cff46fd and that commit, before the changelog was packed.

| | Before | One put | Also without lookups and regexes, and with one wake-up |
|---|---|---|---|
| Remote writes for a snapshot | 46; 44 | 21; 21 | 23; 22 |
| Syncs for a snapshot | 62; 59 | 47; 48 | 52; 51 |
| Commit class, CPU ms for a snapshot | 170; 162 | 148; 139 | 145; 139 |
| JIT compiler, the same | 221; 216 | 188; 201 | 174; 169 |
| Changes per CPU-second | 13,391; 13,673 | 14,731; 14,789 | 15,255; 15,777 |
| Delivery p99, ms | 512; 512 | 453; 481 | 549; 659 |
| Sending and receiving puts, % of all samples | 9.7; 9.2 | 7.0; 6.5 | 7.5; 5.9 |

Batching halves the messages and saves about 14% of the commit class. The third column is within the noise of the second, apart from the compiler's time, and its p99 was worse in both runs for an unknown reason.
In its profile `ObjectFiles.removeFiles` has 0.1%, against 2.0% in the full `rehearsal` before. The single wake-up was not measured alone.

I expected about 33 syncs, three for each put. The likely causes of the rest are changelog objects above 128 KiB, and merge outputs above 512 KiB with two syncs each; they were not counted.
`host` at 100,000 changes a second overloaded the 4 threads with both builds, so its one pair of runs gives no comparison of CPU or latency. Its syncs for a snapshot were 45 and 36.

## The peers

| Option | Assessment |
|---|---|
| A fixed pair for each owner | A table with few owners would fill only their peers' disks. Not built |
| A random group for each prepare | The number of puts that a node receives in a round varies widely, and the round waits for the slowest. Not built |
| A greedy assignment that all nodes compute for each 10 s | Chosen. With 3 to 60 nodes, none holds more than 4 copies where the mean is 3 |

## What failed

- Deferring every small object made a large commit write its rows after its changelog, where the two had overlapped. `OverloadScenarioTest` then sent 2,366 batches, against its limit of 2,160. Those rows now start at once.
- The scenarios intercept `put`, so a batch bypassed their faults. The interceptor now shows them each object of a batch.

## Not built

| Idea | Reason |
|---|---|
| Objects above 512 KiB in the batch | Each needs a file and its syncs anyway. Alone, they are written in parallel and overlap with the encoding. The protocol allows it: `isBatchable` is the only limit |
| The local copy on the putting task | That task could not turn to a spare while its own disk stalls |
| Outputs of small merges in the next prepare's put | They are about 0.6 of the remaining 1.8 puts for each owner and snapshot. Commits would wait for their bytes, and a discarded prepare would have to return them |
| Fewer checksum passes | They are 0.2% of all CPU |
| Overwriting recycled segments | A torn write would leave old content and not zeros, so recovery would take it for damage |
| Direct appends | The next step: see below |

What remains of receiving a put is mostly the kernel: 2.6% of all CPU in `write`, of which 1.8 allocates page-cache memory, and 1.7% in `fdatasync`.
In the probe, a direct append gets most of the gain of an overwrite, without a change of the format. µs of CPU for a write and its sync, three rounds:

| Size | Append | Direct append | The same after `fallocate` | Overwrite | Direct overwrite |
|---|---|---|---|---|---|
| 8 KiB | 147, 92, 98 | 135, 94, 66 | 99, 75, 67 | 97, 75, 73 | 103, 64, 54 |
| 128 KiB | 195, 201, 134 | 112, 117, 91 | 132, 112, 99 | 104, 92, 90 | 93, 93, 64 |
| 512 KiB | 345, 353, 309 | 246, 132, 125 | 129, 120, 114 | 185, 146, 185 | 121, 102, 124 |

It would save an estimated 1% of all CPU on the peers' copies. But a successor of a failed owner, and a gateway on a peer, would then read young files from the disk, and that cost was not measured.
