# The strict lookup path

## Problem

A one-key lookup of the latest snapshot cost 120 to 280 µs of server CPU, with a median of 5.3 ms on `host` and 31 ms on `dunmore`.
A batch paused, read the table's state, loaded the head's manifest, and only then searched its local keys. One cold key delayed the whole batch.

## Method

Three nodes with two processors each and an open-loop driver shared 4 cores of a 32-core virtual machine with a load average of 70 to 120.
The table had 1 million rows of 14 columns in 256 buckets on two owners, and 5 commits of 500 rows a second. 64 Java clients drew 80% of their keys from 1.3%
of the rows, and checked each reply's snapshot and one column. CPU is thread time without compilation, above that of the writer alone, after 35 to 50 s of warm-up.
**The same work varied by up to 40% between windows**, so only large differences count. The final build ran neither `host` nor `dunmore`.

## Changes

1. **Pushed bucket versions, and a read of the head alone.** A gateway that serves lookups asks the committer for each head's bucket versions, and loads no manifest.
   They are matched by manifest name, and not taken after a recovery, when an id can name other content. There is no pause after a batch without remote keys.
2. **`HeadReader`.** The read of the head left the batch. A lookup joins the next read when it arrives, and each local key is searched by itself afterwards, so only
   cold keys wait for cold keys. Remote keys are still looked up meanwhile. The reads' interval adapts: the earlier rule could hold two callers that wait for their replies for the whole interval.

| Build, one run each | 6,000 a second: µs; p50, p99 (ms) | 1,200 a second |
|---|---|---|
| Before | 171; 6.4, 46 | 623; 1.3, 9.8 |
| Change 1 | 210; 3.4, 35 | 706; 1.4, 10.5 |
| Both, with keys searched on arrival | 204; 2.6, 23 | 505; 0.9, 7.7 |

Those builds read the head up to every 0.67 ms. The limit is now at least 2 ms. Three alternating pairs on fresh clusters; the later build also has unflushed files:

| Build | Lookups a second | µs a lookup | p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| Before | 6,000 | 128, 133, 144 | 6.0, 7.4, 6.4 | 27, 36, 35 |
| After | 6,000 | 164, 161, 177 | 3.6, 3.9, 4.0 | 21, 32, 49 |
| Before | 1,200 | 571, 435, 654 | 1.6, 1.4, 1.9 | 16, 17, 12 |
| After | 1,200 | 573, 548, 555 | 1.1, 1.6, 1.8 | 8.8, 12, 10.5 |

**With two owners at 6,000 a second, the median fell by 42% and the CPU time rose by 24%**, probably because the head is read more often.
With dozens of owners, the interval is as before.

3. **No empty flush under TLS.** In a profile of `dunmore` with change 1, HTTP/2's flush after each read took 2.1% of all CPU time, mostly to encrypt an empty buffer.
   `EmptyFlushFilter` cut that step from 7.1% to 1.9% of the Flight event loops, in one local profile each. The total was within the noise.

The same profile had 11% in the analysts' scans, whose [filter](scan-path.md#filters-on-packed-codes) is now cheaper.

## Where the time goes

6,000 lookups a second, with 3,000 reads of the head:

| Part | Share |
|---|---|
| Reads of the head: the transport's threads 28%, the reader 9% | 37% |
| The Flight event loop without the exchange: `writev` 9%, `recv` 2%, HTTP/2 and gRPC | 31% |
| Search and row assembly; 3 points find a run's resident file | 16% |
| Encoding and queueing the reply | 7% |
| Decoding the key, and the exchange | 6% |

Lookups already use one long-lived exchange for each session and owner. With `min_snapshot_id`, a cached key never leaves its event loop and needs no read of the head.
That cost 107 and 114 µs, with a median of 1.0 and 1.1 ms. **It is the floor of one Flight message each way on this machine**, and twice the 50 µs that the target of `host` leaves for a lookup.

## Tried

One cluster cycled through temporary switches three times, 4 s each, at 6,000 lookups a second. Figures are the CPU time of the Flight, lookup and lookup transport threads
over that of the commit threads, which cancels some of the machine's noise.

| Variant | Relative CPU time | Median (ms) |
|---|---|---|
| Reads at most 2 ms apart, keys searched on arrival | 3.7, 4.2, 4.5 | 9.2, 5.1, 4.8 |
| Replies encoded on their event loop | 3.5, 4.9, 4.1 | 6.0, 2.9, 5.7 |
| The reader writes to the coordinator's socket itself | 4.2, 4.4, 4.4 | 4.6, 2.7, 5.4 |
| Keys searched after the read | 4.5, 4.8, 4.6 | 4.3, 4.0, 4.7 |
| Those three together | 4.3, 4.4, 4.7 | 4.7, 5.1, 4.6 |
| Reads at most 0.67 ms apart | 3.3, 5.3, 4.8 | 10.1, 3.2, 4.6 |
| Reads at most 4 ms apart | 3.7, 3.7, 4.0 | 7.5, 6.7, 6.0 |

- I expected fewer thread hand-offs to save a fifth. They only moved the time between threads, and were not kept.
- At 900 lookups a second and 16 ms between reads, as an owner of `dunmore` has them, searching after the read gave 1.2 against 1.5 and 1.4. That is one window
  against two, but it also never repeats a search when the head has moved, so it was kept.
- The first rule shrank the interval after every read without overlap. At that rate, it stayed short in three of eight windows. Now only a useless pause shrinks it.
- Only the number of reads matters. A table has at most 3,000 a second, and `host` 2,000, which is an estimated 17 µs for each of its lookups.

## Batches

The driver divided each batch by owner and sent the parts to the owners' gateways, alternately with whole batches.

| Keys in a batch | Whole: µs a key; median (ms) | Divided: µs a key; median of a part (ms) |
|---|---|---|
| 1,000 | 5.1, 4.8, 8.2; 6.7, 6.0, 8.4 | 5.0, 6.2, 8.4; 4.4, 4.9, 6.3 |
| 100 | 34, 33, 34; 5.0, 4.7, 4.5 | 33, 31, 36; 2.7, 2.4, 2.9 |

A Flight message and a read of the head replace each call to an owner, so the servers gain nothing; three quarters of a large batch's cost are the search and the rows.
The client would have to wait for the slowest part, repeat the parts that read another snapshot, and merge them. So only a batch whose keys have one owner goes to that owner.
Python sends its lookups to any gateway: it would need its own copy of the key encoding and hash.

Single `get_row` calls went alternately to the owner and to the two other gateways of three local nodes, in 11 rounds of 500 verified lookups each. The cores were
shared with tests and the nodes were still compiling, so only the differences count. In the last five rounds, the median at the owner was 4.4 to 5.6 ms and elsewhere
4.8 to 6.3 ms, and the servers' CPU time was 2.9 to 4.0 ms against 3.2 to 4.3 ms. That gain of about a sixth applies only to keys of one owner, so the routing was not built.
