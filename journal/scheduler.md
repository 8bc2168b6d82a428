# Classes of work

## Problem

Every snapshot waits for the slowest owner. At d315750 one pool ran commits, scans, merges and repair, and one connection between two nodes carried all of their
bulk data. [docs/scheduling.md](../docs/scheduling.md) describes what replaced that. All figures are from single runs.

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
