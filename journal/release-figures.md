# The runs behind the figures of 0.2.0 on one machine

Each table is from one otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB, on which the builds alternated. Every run was verified and reached the offered rate.
The comparison with Fluss under `host` has [its own entry](fluss-host.md).

## `peer` beside the first version

`--profile peer --memory 28g --warmup 30 --duration 60`.

| Figure | 5f922de | 133d3b6e |
|---|---|---|
| Changes per CPU-second | 204,935; 176,817; 203,617 | 374,922; 327,622; 443,142 |
| Delivery p99, ms | 1,368; 1,188; 496 | 324; 342; 307 |
| Bytes written a change | 205; 204; 223 | 171; 171; 172 |
| CPU seconds that the hypervisor withheld | 1; 182; 6 | 0; 22; 5 |

The medians differ by a factor of 1.84. The three runs of one build differ by 35%.

## `host` at its full size and duration

`--profile host`, one run of each build. A run takes 9 minutes.

| Figure | 0.1.0 | 49808b7a |
|---|---|---|
| Changes per CPU-second | 35,595 | 39,847 |
| The same without analysts | 80,231 | 104,734 |
| Server cores; the analysts' part | 5.62; 3.33 | 5.02; 3.17 |
| Delivery p50; p99; maximum, ms | 222; 360; 481 | 200; 319; 410 |
| Delivery p99 of the first minute, with the warm-up, ms | Not reported | 2,441 |
| Lookup p50; p99, ms | 5.2; 20.5 | 5.3; 19.7 |
| Longest scan, ms | 2,007 | 1,450 |
| Bytes written a change | 1,207 | 856 |
| Most sorted runs | 24 | 22 |

The analysts take about 60% of the CPU time in both builds, so the commit path's gain of 31% becomes 12%.
