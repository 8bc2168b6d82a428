# The analysts' CPU time

## Problem

After the reads of the head [left the batches](strict-lookups.md), the analysts of `host` cost 29% more than in 0.1.0, and those of `dunmore` 9.5 cores against 7.5.
Profiles of four cluster machines with TLS, as shares of their CPU time:

| Part | 0.1.0 | Before this entry |
|---|---|---|
| Flight's event loops, with commits and delivery | 12.6% | 15.7% |
| The interactive transport thread, mostly reads of the head | 3.8% | 6.5% |
| Searches on the gateway | 3.6% | 6.8% |
| Encoding and queueing replies | 1.1% | 2.6% |
| Scans | 12.8% | 6.7% |

There were three causes. A read of the head costs as much as several lookups, and there were more of them. Each reply was sent between two searches, and so could wake
the event loop again. A key in a row file was searched three times: twice without blocking, and then in a task.

## Method

Three nodes and an open-loop driver shared 4 cores of a 32-core virtual machine with a load average of 60 to 120. The table had 1 million rows of 14 columns in 256 buckets on two owners,
and 5 commits of 500 rows a second. The driver checked each reply's snapshot and one column. A lookup's cost is the CPU time of the Flight, interactive and interactive transport threads.

**The same work varied by up to a factor of two between windows.** So two clusters ran at once, and took turns in windows of 3 s after at least 70 s of warm-up.
Context switches, which include the writer's, vary much less. They matter more on an idle machine, where each one wakes a halted core.

## Changes

| Change | Gain by itself |
|---|---|
| Reads of the head are up to 4 ms apart instead of 2, and 0.5 ms for each owner instead of 0.33 | At 4 ms: 9% of the CPU time and 16% of the switches, for 1.5 ms of median latency |
| All searches of one read run before their replies (`HeadReader.searchHead`) | 9% of the switches. The CPU time was within the noise |
| A single cold key skips its second non-blocking search | At most 0.6% of the cluster's profile. Not timed |
| An event loop takes 128 connections instead of 64, so that `host`'s lookups reach the rate of [moderation](event-loops.md) | With a limit of 256 and 130 clients: 10% of the CPU time and 40% of the switches, for 1 ms |
| A filter on a resident column is evaluated on its dictionary | 1.4 to 1.6 ns a row against 14.6 to 17.3, in a microbenchmark. The step was 12% of the cluster's scans |

The price of packing: up to 128 connections that open at an idle moment and then all become busy share one thread. That case was not measured.

Each pair of rows ran at the same time, with six windows each:

| Load | Build | µs a lookup | Switches a second | Median (ms) |
|---|---|---|---|---|
| 8,000 a second, 130 clients, 8 processors a node | Before | 137, 134, 128, 142, 138, 137 | 16,900 to 18,900 | 3.0 to 11.6 |
| | After | 113, 110, 111, 109, 111, 110 | 9,400 to 10,500 | 5.5 to 7.0 |
| The same | 0.1.0 | 102, 109, 110, 102, 111, 114 | 14,900 to 15,600 | 4.7 to 6.5 |
| | After | 79, 112, 105, 103, 110, 99 | 9,500 to 10,300 | 5.9 to 9.6, and 31 in the first |
| 330 a second for each owner, 200 clients, TLS, 2 processors a node | 0.1.0 | 749, 797, 842, 865, 794, 879 | 8,900 to 10,100 | 1.3 to 1.5 |
| | After | 806, 830, 817, 792, 762, 709 | 7,800 to 8,700 | 1.1 to 1.9 |

**The regression is gone, but a lookup is not measurably cheaper than in 0.1.0.** With two owners, the last pair reads the head for almost every lookup.
Neither `host` nor `dunmore` was part of these measurements: a reduced `host` saturated the four cores in both builds.

## Tried

One cluster cycled through temporary switches. Figures are a lookup's cost over the CPU time of the commit threads, relative to the mean of the first row of each load.

| Load | Variant | Relative cost | Switches a second | Median (ms) |
|---|---|---|---|---|
| 8,000 a second | Reads 2 ms apart | 0.94, 1.01, 1.05 | 20,100 | 2.2 to 2.8 |
| | Searches before replies | 1.03, 1.07, 1.00 | 18,300 | 2.3 to 3.3 |
| | Searches and replies on the event loop | 0.99, 1.14, 1.14 | 16,800 | 1.9 to 2.9 |
| | Only replies on the event loop | 0.94, 1.01, 1.14 | 17,700 | 2.1 to 2.9 |
| | Reads 4 ms apart | 0.93, 0.83, 0.97 | 16,800 | 3.5 to 4.6 |
| | Also searches before replies, and a poll every 2 ms | 0.81, 0.91, 0.84 | 9,200 | 5.9 to 6.1 |
| 350 a second for each owner, TLS | Reads 19 ms apart, as with 57 owners | 0.94, 0.95, 1.11 | 4,200 | 11 |
| | Searches before replies, as in the next rows | 1.07, 0.98, 1.03 | 4,400 | 11 to 12 |
| | A poll every 5 ms | 0.98, 0.96 | 3,500 | 16 to 17 |
| | A poll every 10 ms | 0.83, 0.91 | 3,400 | 21 to 22 |
| | Reads 38 ms apart | 0.87, 0.86 | 4,000 | 20 to 21 |

- I expected rare polls to halve the cost of receiving at a low rate, since that code runs with cold caches. They gained an eighth, and would delay commits and delivery too.
- Reading row files from the page cache without a task was not built. The cluster's profile suggests that most of those reads miss.
- Lookups still do not write to the coordinator's socket themselves: a [preempted writer](cheap-messages.md) would delay the connection.

What remains is flat: one TLS record and system call each way, HTTP/2 and gRPC, and the cache misses of a search. A lower cost needs fewer messages, and so batches.

## Batches

A batch calls each owner of its keys. Six owners with TLS and 50 batches a second, three windows each; and two owners without TLS at 150 a second:

| Keys a batch | Owners | Keys a call | µs a key | Keys per CPU-second |
|---|---|---|---|---|
| 1,000 | 2 | 500 | 8.6, 7.0 | 116,000 to 143,000 |
| 1,000 | 6 | 167 | 13.7, 9.2, 11.7 | 73,000 to 109,000 |
| 120 | 6 | 20, as in a quarter of `peak` | 51, 49, 54 | 19,000 to 20,000 |
| 30 | 6 | 5, as in `peak` | 160, 155, 151 | 6,500 |

The first two rows are all server CPU time above the writer's, because large calls also use other threads. **The target of 300,000 is missed**, and was only met with
[4,096 keys and two owners](min-snapshot-lookups.md). With large calls, two thirds of the time go to the search and to gathering 14 columns. With small calls, a batch
cost about 4 ms besides its keys, for five calls, a read of the head and its Flight messages. Higher rates have warmer caches, but `peak` makes 100,000 calls a second.

| Option | Why it was not built |
|---|---|
| The client divides a batch among the owners | A Flight message [costs as much](strict-lookups.md#batches) as the call that it replaces |
| Clients send batches to a few gateways, which hold them for 40 ms and combine them | By estimate, 8 gateways would make under a third of `peak`'s calls. Their number must follow the load, or they limit throughput and delay their own buckets' commits. That needs a cluster to test, and is the next step |
