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
