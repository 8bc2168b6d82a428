# Where the time goes in `dunmore`

This table and its conclusions were **supplied** by an independent measurement of 0.2.0 (commit 4dd66c49), and were not repeated for this entry.
That build had a patch that only adds trace lines; neither it nor its scripts are in this repository. The load, the run and its verification took 25 minutes and about 80 core-hours.

60 two-core servers with all roles, five coordinators, TLS and default settings, each with both disks in `--data-dir`; 16 four-core drivers.
The table had 3 billion rows, loaded in 380 s. One verified run of 660 s after 30 s of warm-up, at 400,061 changes/s, with 640 live subtasks and the analysts.
One owner was cut off for good at second 500. The machines share their hosts, and their network runs through tunnels. Clocks agree to about 10 ms.

The table is of seconds 30 to 495, which had no fault: 2,246 snapshots with 53 owners. Times are ms, as median / 99th percentile over snapshots or commits.

| Phase | Limit | Half of the machines | 90% | The last | Where the first 90% spend it | Why the last is last |
|---|---|---|---|---|---|---|
| Send to the group's close | 105 | | | 104 / 410 | Waiting for the interval of 200 ms | The pipeline is full |
| Prepare, from the close | 22 | 64 / 154 | 88 / 211 | 145 / 597 | Waiting for rows 29, sending and syncing 11, computing 9, blocked on reads or locks 6, messages 6, waiting for a core 5, the previous round 4 | In 68% of rounds its host had taken over 15% of its CPU, as for 7% of all owners. 9% the store, 8% a collector pause, 7% the fetch. It waits 27 for a core and is blocked for 30, but computes only 12 |
| Manifest and head update | 12 | | | 19 / 64 | Two replicated writes in sequence | |
| Gateways have sent, from the publication (to second 335) | 17 | 35 / 52 | 55 / 154 | 85 / not separable from the paused reader | Not divided | Not divided |
| Drivers have decoded, from the publication | 51 | 78 / 163 | 112 / 312 | 154 / 1,228 | Not divided; the drivers are 35% busy | Of the 13 stalls over 900 ms, six were on a driver that had lost over 30% of its CPU. The others were on idle drivers; see below |
| **Send to the last subtask** | **190** | | | **456 / 1,935** | Servers: 19% user, 19% kernel, 1% waiting for disks, 2% stolen, 58% idle | |

The limit is computed for today's interval and CPU costs, with a round trip of 3 ms and a sync of 3 ms. Close: half an interval, and two messages. Prepare: a call (3), one batch of reads (1), the measured computing (9), a
transfer and a replicated sync (9), with the rows already at the owner. Publication: two replicated syncs. Gateways: a push, and 3 MB at 225 MB/s. Drivers: that, and 27 µs a change on their 64 cores.

| Period | Send to the last subtask: p50, p99, longest | Commits over 2 s | Cause |
|---|---|---|---|
| The first 30 s | 1.5, 6.6, 7.0 s | 40% | One cold owner was last for 15 s, in rounds of up to 4.7 s, and no hedge replaced it |
| No fault | 0.46, 1.9, 3.6 s | 0.8% | Slow hosts, on both sides |
| Seconds 495 to 560, with the loss | 0.67, 4.5, 5.2 s | 20% | The fault itself cost 1.2 s. Then four owners with five or six buckets each were slow in turn, for 40 s, beside the repair. In 8 of those 13 slow rounds their host had taken over 15% |
| Afterwards | 0.47, 1.8, 2.4 s | 0.5% | |

From its publication, every snapshot reached every subtask within 1.94 s. The report, which has all commits and not a sample, gives a p99 of 2.8 s and a maximum of 7.2 s, 15,461 changes per CPU-second
(28,437 without the analysts), a lookup p99 of 131 ms and a longest scan of 14 s.

## What follows

- **The machines mostly wait, and the tail is a few slow machines.** The median is 2.4 times the limit, and the 99th percentile 10 times.
- **Nothing acts on that tail.** No hedge won in those 2,246 rounds, and the owners' assignment changed once. Yet it is predictable: in 60% of rounds the last owner was one of the three most frequent of the 25 rounds before.
  Only the oldest round is hedged, and only after 250 to 750 ms. The five coordinators, the committer and its successor own no bucket, by design.
- **The largest typical wait is for rows.** All owners fetch a group's 11 MB from about four gateways at the same moment, although the rows have waited there for 100 ms.
- **Collections are frequent.** The servers together paused 7 times a second, for a median of 42 ms.
- **One silent link stops a job for 1.1 s.** In a second run, with samples of the sockets, each of the four stalls on a driver that was at least half idle had TCP retransmissions between it and one gateway. A stream is not hedged, and is checked only after 900 ms.
- That second run is **not verified**. One driver's throughput fell to a fifth while its cores were full, and later the machine froze for about a minute. Its lookups then failed with "no gateway answered", although the cluster was healthy.
  Whether the host or the client began this is unknown, and the sampler added to its load. The client's own pause may have used up its retry time.
