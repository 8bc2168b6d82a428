# The collector and memory of a node

**Problem.** CPU per change is the headline figure, but a pause above 500 ms makes a node suspected, and the whole process
must stay within one limit. The heap holds mostly primitive arrays: cached pages and decoded batches.

**Method.** One node with all roles, `bench --profile peer --rows 8000000 --rate 200000 --duration 20 --warmup 10`, pauses from
`-Xlog:gc`. The runs of a round ran at the same time on one 32-core virtual machine, whose load average was between 35 and
190 from other work. Compare within a round only. Each cell is one run, and every run verified.

| Round | Limit | Collector | Changes per CPU-second | Longest pause (ms) | Full collections | Peak RSS (MiB) |
|---|---|---|---|---|---|---|
| 1 | 8g | G1 | 170,000 | 410 | 0 | 5,664 |
| 1 | 2g | G1 | 62,000 | 234 | 39 | 1,824 |
| 2 | 2g | G1 | 63,000 | 119 | 35 | 1,809 |
| 2 | 2g | G1, 4 MiB regions | 62,000 | 212 | 42 | 1,891 |
| 2 | 2g | Parallel | 72,000 | 363 | 124 | 1,764 |
| 3 | 8g | G1 | 152,000 | 540 | 0 | 6,528 |
| 3 | 8g | G1, no huge pages | 160,000 | 323 | 0 | 6,444 |
| 3 | 8g | Parallel | 165,000 | 1,141 | 2 | 5,334 |
| 3 | 8g | ZGC | 154,000 | 0.1 | | 6,139 |
| 4 (about 145,000/s reached) | 8g | G1 | 134,000 | 351 | 0 | 5,538 |
| 4 | 8g | G1, pre-touched | 148,000 | 118 | 0 | 6,551 |
| 4 | 8g | ZGC | 185,000 | 0.1 | | 5,808 |
| 4 | 2g | G1 | 127,000 | 157 | 2 | 1,811 |
| 4 | 2g | ZGC | 93,000 | 123, and allocation stalls of 321 | | 1,728 |
| 5 (24 million rows, load average 190) | 8g | G1, pre-touched | 193,000 | 400 | 0 | 6,508 |
| 5 | 8g | ZGC | 168,000 | 0.2 | | 6,612 |
| 5 (3 million rows, 20,000/s, one shared core) | 3g | G1 | 32,000 | 349 | 0 | 2,261 |

**Findings.**

- Parallel saves 9 to 15% of the CPU, but one full collection of the larger heap took 1.1 s. Rejected.
- G1's long pauses were not copying: the 540 ms pause had 0.00 s of user time and 1.00 s of system time, from the first write
  to fresh pages. `AlwaysPreTouch` cut the longest pause from 351 to 118 ms, and added 3 s to the start.
- The first guess for the full collections at 2g was humongous arrays in 1 MiB regions. It was wrong: 4 MiB regions changed
  nothing. Between two full collections, 0.4 s apart, about 600 MiB were promoted and died while 530 MiB stayed live. That
  is consistent with a cache that is smaller than its working set.
- Huge pages showed no gain in the one pair measured, where first writes are a large share of a short run. They stay on for
  the random reads of large caches, a benefit that is not yet measured.
- ZGC has no pauses and was 1% better, 25% better and 13% worse than the G1 with huge pages of its round (pre-touched, where
  there was one), but 27% worse with stalls at 2g. Side by side on `peer` at 14g, it later gave 331,000 against
  G1's 338,000, with a delivery p99 of 420 against 365 ms. To select it:
  `FOLDLAKE_JAVA_OPTIONS="-XX:-UseSerialGC -XX:-UseG1GC -XX:+UseZGC"`.

**Choice.** G1 for every worker and gateway, with a pre-touched heap. At first only a node with over half the machine was
pre-touched, so that an idle local cluster would not commit its heaps. But a node with 24 GiB still paused for 295 ms after a
minute of load (0.11 s of user time, 2.08 s of system time), and another for 335 ms during its preload, while four pre-touched 7 GiB nodes stayed
below 70 ms. Touching the heap in the background once load arrives was not built, since it would race with the first bulk load.

**The compiler.** Each node of `host` compiles for minutes, and single methods into which whole column loops were inlined took
C2 over a second. Cores used by the C2 threads of four nodes, in successive 10 s of traffic, one run each:

| Options | C2 cores | Changes per CPU-second |
|---|---|---|
| Defaults | 1.01, 0.81, 0.37, 0.29, 0.49 | 92,600 |
| **`FreqInlineSize=100`, `InlineSmallCode=1000`** | 0.63, 0.48, 0.24, 0.19, 0.32 | 99,700 |
| Also no vectorization, less unrolling, no loop safepoints, no type profiles of arguments | 0.61, 0.50, 0.25, 0.17, 0.31 | 96,600 |

On a later build, five times higher C2 thresholds left the network threads slower by more than the compiler saved, and
`MaxInlineLevel=6` saved nothing.

Nodes without those roles use the serial collector with a small initial heap and no huge pages. A storage-only node had
100 MiB resident after it joined and 106 MiB after the protocol checks; an idle node with all roles had 230 to 260 MiB.

[compilation-policy.md](compilation-policy.md) has the later thresholds.

## Pauses of at most 10 ms: missed

A round waits for a pause on any owner. Single nodes ran side by side on four cores, with two collector threads each; in all but run C the cores were nearly or fully saturated.
Each row is one verified run. G1 unloads no classes in runs B to D, except where stated.

| Run | Collector | Changes per CPU-second | Pauses | Median, longest (ms) | Peak RSS (MiB) |
|---|---|---|---|---|---|
| A: 3g, with lookups and scans, 100 s | G1, target 100 ms | 23,200 | 18 | 34, 129 | 2,100 |
| | G1, 8 ms, a young generation from 2%, tenuring threshold 1 | 23,300 | 281 | 14, 62 | 2,100 |
| | ZGC | 19,500 | 26 | 0.04, 0.2 | 2,112 |
| | Generational Shenandoah | 19,400 | 59 | 0.2, 6.4 | 2,170 |
| B: 3g, 100 s | G1, 100 ms | 18,200 | 14 | 29, 70 | 2,087 |
| | G1, 10 ms | 18,500 | 110 | 14, 30 | 2,087 |
| | G1, 10 ms, threshold 0 | 18,400 | 97 | 12, 30 | 2,087 |
| | ZGC | 17,800 | 31 | 0.04, 0.09 | 2,078 |
| C: 2g, 360 s | G1, 100 ms, with class unloading and the former compiler options | 38,200 | 31 | 12, 73 | 1,404 |
| | **G1, 100 ms** | 37,500 | 24 | 12, 40 | 1,425 |
| | G1, 20 ms, threshold 1 | 37,000 | 37 | 9, 22 | 1,427 |
| | ZGC, at 3g | 31,200 | 91 | 0.04, 0.1 | 2,102 |
| D: 4g, `peer`, 60 s, four threads | G1, 100 ms | 205,000 | 17 | 24, 60 | 2,873 |
| | G1, 20 ms, threshold 1 | 195,000 | 35 | 15, 51 | 2,882 |

- G1's longest regular pause was the remark, which checks all compiled code for unloading: 21 to 110 ms. With `-XX:-ClassUnloadingWithConcurrentMark` it took 1 to 4 ms in these runs, and at most 9 ms in a later one. That is the default now.
  Replaced code then stays until a full collection; HotSpot limits the recompilations of each method.
  By itself, the option turned each metaspace threshold into a full collection, two of them during the start. `MetaspaceSize` is therefore ten times the 50 MB that a node uses.
- No target brought G1's young pauses under 10 ms. A target of 10 ms tripled their total time, which is what 60 owners add up. A target of 20 ms cost 1% and 5% more CPU. Neither is the default.
- ZGC meets the limit, for 3 to 17% fewer changes per CPU-second. It has no compressed references, and no huge pages unless the kernel allows them for shared memory, which this one did not.
  It stays an option for clusters that have CPU to spare.
