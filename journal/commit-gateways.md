# The number of commit gateways

## Problem

In `rehearsal`, 1,280 commits a second of 78 rows arrived at 8 gateways. A snapshot of 2.7 MB took 120 fetches and 35 submissions,
and the Flight threads took 10% of the CPU. The count was a quarter of the nodes, so fetches grew with the square of the cluster.

## Decision

1. `CommitGateways` charges 150 µs a commit and 10 ns a byte, and gives each gateway 0.2 cores. Both costs are estimates from the
   `rehearsal` profile, without TLS. By that rule `rehearsal` has 2 gateways, and 5,120 commits and 54 MB a second have 7.
2. The committer wakes for the first submission of a group, or when the group can be full. `CommitterChannel` keeps the sum of its
   commits' sizes, which took 0.2% of the CPU to recompute for each timeout.
3. `PartitionCache` concatenates the small commits of a round at its first fetch, and indexes the rows by bucket.

## Measurements

`bench --profile rehearsal --nodes 8 --memory 1100m --rows 1000000 --buckets 64 --rate 50000 --readers 1 --lookup-rate 0 --warmup 45 --duration 30`,
with a profiler for 15 s. Nodes and driver shared four cores of a machine with a load average of 90 to 140, so times are noisy and
only the counts are reliable. Every run was verified. Runs are in their order; "before" is 6d8c6381.

| Build | Fetches, submissions per snapshot | Flight, transport ms per snapshot | Changes per CPU-second | Commit p99, ms | `startFetch`, % of CPU |
|---|---|---|---|---|---|
| 1, 2, 3 | 13.9, 8.3 | 38, 74 | 16,935 | 721 | 0.8 |
| 1 | 14.0, 9.5 | 30, 58 | 23,452 | 375 | 1.1 |
| Before | 54.6, 28.4 | 70, 86 | 15,466 | 1,516 | 1.1 |
| 1, 2, 3 | 13.8, 9.5 | 35, 70 | 17,873 | 791 | 0.7 |
| Before | 55.5, 29.8 | 76, 105 | 14,882 | 1,368 | 1.5 |

The single run of step 1 alone was the best. Every class of thread was cheaper in it, the compiler by half, which suggests the
machine and not steps 2 and 3, but it was not repeated. Step 2 was not timed alone.

The same `CommitReceiver.onMessage` took 1.4 to 1.8% of the CPU on two gateways and 3.3 to 3.8% on eight. The likely causes are
warmer processor caches and earlier compilation. So the decoder was left as it is.

`tiny_commits` (`--rows 500000 --memory 1500m --warmup 20 --duration 15`) gave 25,301 and 22,482 changes per CPU-second with all steps,
and 22,479 and 18,378 before. Commit p99 was 4,850 and 389 ms, against 4,293 and 475 ms; both builds were catching up in the first pair.

Step 3 alone, as CPU time to select and gather the rows of all owners: 8 integer and 4 string columns, 256 buckets, the median of
60 alternating rounds, and 8 MiB written after every fourth fetch to evict caches.

| Owners | Commits × rows | Before, ns a row | After |
|---|---|---|---|
| 4, 8, 64 | 128 × 78 | 123, 124, 340 | 105, 95, 235 |
| 16, run first and probably not fully compiled | 128 × 78 | 435 | 381 |
| 16 | 32 × 500 | 154 | 113 |
| 64 | 12 × 2,000 | 299 | 215 |
| 4, 16, 64 | 250 × 4 | 151, 296, 824 | 179, 415, 955 |

## Wrong guesses and rejected options

| Option | Result |
|---|---|
| Partitioning helps tiny commits most | It cost them 16 to 40% more, since few owners read each. A fetch whose first commit has under 16 rows now skips it |
| Scanning every row for each owner is a main cost | It was 0.2% of the CPU, and gathering 0.9%. Step 3 gains about 0.3% |
| Two gateways for an idle table (not built) | Writers of 0.1.0 keep their first gateway, so a fleet that starts together would stay on two |
| Writers poll `locate_buckets` (not built) | It is late for a sudden load, or costs a call for each writer and second. Commit replies carry the change instead |
| Replacing gateways of the slowest quarter, as before | Open streams now move, at the cost of a round each time, so a replacement needs a margin and an interval |
| A special encoding of commit descriptions (not built) | Encoding submissions took 0.4% of the CPU, and the general codec has since dropped field names |

## Open

The Python client does not use the commit gateways. A new committer starts with the default count, so writers move twice after
a failover. The costs have not been checked on two-core machines with TLS.
