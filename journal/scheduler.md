# Classes of work

## Problem

Every snapshot waits for the slowest owner. At d315750 one pool ran commits, scans, merges and repair, and one connection between two nodes carried all of their
bulk data. [docs/internals/scheduling.md](../docs/internals/scheduling.md) describes what replaced that. All figures are from single runs.

## Options

| Option | Assessment |
|---|---|
| One run queue with weights, and as many threads as cores | Not built. Tasks block on reads and calls, so all of them would have to be rewritten |
| Token buckets for the bytes of each class | Not built. The machines' speeds differ by 2 times, so any rate either wastes idle capacity or is too high |
| A pool and a connection for each class, and `nice` for the elastic ones | Chosen. The kernel gives them idle time without a setting |
| Also a gate that stops elastic work during a prepare | Chosen, since `nice` does not cover the network, whose tunnel runs on the same cores |

The gate was switched on and off every 20 s, on 32 two-core machines at 400,000 changes/s with all readers and analysts:

| Gate | Round p50 | Round p90 |
|---|---|---|
| Off | 228 ms | 320 ms |
| On | 210 ms | 298 ms |

That is a small gain. The pools and `nice` were not measured by themselves. With both, scans every 2 s instead of every 10 s raised the delivery p99 from 942 to 1,008 ms.
These were warm runs with [an easier workload](slow-nodes.md#a-flaw-in-the-short-runs) than `dunmore`, which also set the later priorities.

## Six cores

Four nodes and the driver shared 6 cores of a busy machine: `bench --profile host --rows 30000000 --rate 60000 --readers 4 --memory 6g --duration 40`, with `--lookup-rate 0`,
and with `--lookup-rate 2000 --scan-interval 1`. The goal is that the analysts raise each p99 by at most half. Before the classes, a separate measurement of the commit p99 gave 297 and 3,752 ms.

| Build | Analysts | Commit p50, p99 (ms) | Delivery p50, p99 (ms) | Lookup p50, p99 (ms) | Scans; their p50 (s) | Cores of nodes and driver |
|---|---|---|---|---|---|---|
| About 1b8701e2 | Off | 172, 283 | 189, 305 | | | 2.7 |
| | On | 250, 401 | 289, 457 | 16, 79 | 27; 2.0 | 5.8 |
| e2b14d25 | Off | 163, 268 | 180, 295 | | | 2.6 |
| | On | 227, 360 | 264, 414 | 12, 62 | 36; 1.7 | 5.7 |

All four runs verified. The commit p99 rose by 42 and 34%, and the delivery p99 by 50 and 40%, so the goal is met, once without a margin. The reads took the idle capacity.

## Hedged puts

During a bulk load, nodes sent 644 bytes a row for replicas. Every put was slower than the fixed hedge delay, so each also went to spares, which made
the next ones slower. The delay now follows the time of a node's fastest remote copies, and a later load, on 61 smaller machines, sent 310 bytes a row.

## A load that never committed

The first load of 3 billion rows published no snapshot in 2.5 minutes. A gateway's poll of the committer waited behind replica traffic and timed out, which
ended its session and discarded the round with its commits. Those calls moved to the `CONTROL` class, and their grace grows with the staged bytes.

## Stalls of 330 ms

One or two rounds in a hundred have a fetch or a put that takes about 330 ms. These guesses were wrong:

| Guess | Test | Result |
|---|---|---|
| BBR's probing of the round-trip time | CUBIC | No change |
| TCP's least retransmission timeout | A lower `tcp_rto_min` | No change |
| Elastic traffic | The gate on and off | No change |

The tunnel is the remaining suspect.

## Repair

On the 32 machines, one was destroyed at full load, and a second was lost 93 s later. The run verified at 395,843 changes/s, with a longest commit gap of 5.4 s.
Delivery peaked at 5.6 s after the failure, and at 14 s during repair, when rounds took up to 2.5 s. Offers, which look up every object on the receiver's disk, still ran as
`COMMIT` then. They are `BACKGROUND` now; the effect is not measured.
