# The runs behind the figures of 0.2.0 on one machine

Each table is from one otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB, on which the builds alternated. Every run was verified, and Foldlake always reached the offered rate.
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

## The release candidate, d4372d40

It includes c458a7a7, which b2f8941b reverted, so its written bytes in `peer` are not the release's. 0.1.0 did not run `peer` here.

| Profile and figure | 0.1.0 | d4372d40 |
|---|---|---|
| `rehearsal`: changes per CPU-second | 22,696; 25,071; 23,282 | 37,618; 39,929; 45,244 |
| Delivery p99, ms | 276; 272; 276 | 270; 258; 251 |
| Longest delivery, ms | 328; 303; 305 | 444; 303; 272 |
| Bytes written a change | 1,178; 1,201; 1,176 | 738; 662; 684 |
| Most sorted runs | 20; 28; 21 | 29; 20; 24 |

An earlier build of 0.2.0 gave 33,596 (33,268 to 37,065) beside 20,124 (18,694 to 20,402) for 0.1.0: a factor of 1.67, against 1.72 here.

| `--profile peer --compare --memory 28g` | Foldlake | Paimon 2.1.0 | Fluss 1.0.0 |
|---|---|---|---|
| Changes per CPU-second | 385,974; 420,728; 380,579 | 48,635; 55,402; 56,328 | 80,435; 78,709; 82,548 |
| Changes a second | 399,354; 399,271; 399,354 | 385,792; 402,459; 398,055 | 399,742; 384,847; 399,880 |
| Delivery p99, ms | 301; 293; 299 | 4,260; 3,441; 3,801 | Not measured |
| Bytes written a change | 122; 122; 122 | 408; 398; 404 | 299; 313; 301 |

A round takes about 6.5 minutes. The multiple of Fluss is below the 5.0 published for 0.1.0, although a change now takes 2.6 µs and not 2.9: Fluss's own figure was higher in these runs.

One full run of `host` gave 39,384 changes per CPU-second, and 107,940 without analysts, who took 3.27 of 5.08 cores. Delivery had a p50 of 201 ms, a p99 of 336 ms
and a maximum of 561 ms; by minute, the p99 was 1,671 (with the warm-up), 393, 324, 317, 319 and 317 ms. Lookups had a p50 of 5.2 ms and a p99 of 21.4 ms.
The longest scan took 1,368 ms, a change wrote 906 bytes, and a bucket had at most 26 sorted runs.
