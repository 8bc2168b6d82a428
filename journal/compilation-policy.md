# What a node compiles, and when

**Problem.** In `rehearsal`, C2 took 19% of the servers' CPU after 100 s of load, and most other Java code was not optimized yet.

**Method.** Clusters of one build ran side by side on four cores of a busy 32-core virtual machine, with `rehearsal`'s load for each owner (16 buckets and
6,250 changes/s), fewer readers and a smaller table. CPU times are from `/proc`. Each row is one verified run; compare within a table only. The cores were saturated
for the first 40 s, and differences below about 8% are noise.

## What is compiled

One node after 100 s, from `-XX:+LogCompilation`: 9,300 compilations at tier 3 (C1 with profiling), 4,200 at tier 2 and 3,600 by C2.

| Guess | Finding |
|---|---|
| Deoptimization loops | Wrong. 412 traps; recompilations were 11% of C2's time |
| Code cache sweeps | Wrong. 25 of 240 MB were used |
| A few huge methods | Wrong. The largest took 3%, and the engine's packages 46% |
| Late thresholds | Right. C2 compiles a method after 5,000 calls, so at 100 s it compiles those with 50 calls a second, and a method with one call a snapshot is due after 17 minutes. About 6,000 methods were still at tier 3, against 3,200 at tier 4 |

So the total is finite, and the defaults only spread it out, while the waiting code runs with profiling.

## Compiling less: rejected

Two nodes, CPU-seconds of both in the last 20 s of the run.

| Option | Run | All | Compilers | Changes per CPU-second |
|---|---|---|---|---|
| Defaults | 100 s | 12.2 | 2.8 | 19,100 |
| A directive that keeps all but the engine's packages from C2 | 100 s | 14.0 | 1.8 | 17,500 |
| Defaults | 120 s | 11.3 | 2.0 | 22,300 |
| AOT cache, trained on 40 s of the same workload | 120 s | 10.7 | 1.4 | 23,600 |
| AOT cache, trained for 7 s without C2 | 120 s | 12.4 | 1.8 | 20,000 |

- An excluded method still runs at tier 3 until its 5,000th call, and C1's code afterwards costs more than C2 saves.
- With training data, JDK 25 keeps a method at tier 2 if C2 did not compile it in the training. The guess was that this is the ideal policy for rarely called code. It was
  10% worse: that code needs C2's inlining and escape analysis, and not only the removal of the profiling.
- The cache holds no compiled code, so C2 did three quarters of its work anyway. Even the training on the benchmark itself gained only 6%, and a quarter of the CPU time of start
  and preload. It takes 85 MB and 7 to 9 CPU-seconds to write after the training, for each build and JDK.

## Compiling earlier and less at a time

One node. *Early* is tier 3 after 30 calls and C2 after 380 more. *Small* is `FreqInlineSize=50`, `InlineSmallCode=500` and `TypeProfileLevel=0`, for 100, 1000 and 111.

| Option | CPU-seconds: start and preload | 120 s of traffic | C2 in both | Changes per CPU-second, from 90 s |
|---|---|---|---|---|
| Defaults | 14.2 | 41.1 | 14.8 | 29,600 |
| Small | 14.3 | 39.8 | 11.3 | 31,200 |
| Fewer loop optimizations, no vectorization | 14.5 | 41.6 | 13.4 | 31,200 |
| Early | 20.5 | 37.8 | 22.6 | 36,100 |
| Small, and early with 1,000 calls for C2 | 16.8 | 33.0 | 14.8 | 34,400 |
| Early, small and fewer loop optimizations | 17.2 | 33.3 | 14.8 | 36,100 |

`peer` with 1.5 million rows at 80,000 changes/s:

| Option | Start and preload | 80 s of traffic | The last 20 s without compilers | Changes per CPU-second, from 30 s |
|---|---|---|---|---|
| Defaults | 20.3 | 50.7 | 8.9 | 137,000 |
| Early | 22.2 | 51.3 | 8.5 | 144,000 |
| Early, and small with `FreqInlineSize=100` | 23.6 | 47.2 | 8.5 | 152,000 |
| Early and small | 24.0 | 46.6 | 9.0 | 156,000 |

**The first choice** was early and small. Early alone moves compilation out of the measured period and raises the total; smaller compilations pay for that. The loop optimizations
stay, since they cost little and long scans need them. The price is about 3 CPU-seconds more in a node's start and first load.

| Further runs | Defaults | Early and small |
|---|---|---|
| One node, from 90 to 120 s: changes per CPU-second | 31,100 | 37,100 |
| Two nodes, from 90 to 140 s | 24,600 | 26,900 |
| One node, from 240 to 360 s | 38,200 | 37,500 |
| That run's CPU-seconds: start and preload; each minute | 21.4; 22.8, 13.1, 10.3, 11.3, 9.4, 10.3 | 23.8; 18.6, 11.6, 9.4, 9.5, 9.6, 10.4 |

**The gain is a shorter warm-up, and not a cheaper steady state:** after four minutes both cost the same.

The `reads` profile with phases of 6 to 8 s was too noisy to rank the options. Compacted scans cost 20% more CPU in a node's first run, and from 4% less to 8% more in its second.
The catch-up of a reader cost twice the CPU and was 15 to 23% slower in both. It lasts only a few seconds, and no profile was taken. A longer catch-up ran at the same rate with both.

## Small compilations slow down scans

That profile excludes the compilers' time, and with phases of 20 s its compacted scans again lost 20% (all columns) and 13% (few columns). With phases of 12 s, in million rows per CPU-second:

| Option | All columns | Few columns |
|---|---|---|
| Defaults | 5.9 | 20.7 |
| Early and small | 5.3 | 21.4 |
| Early, and small with `FreqInlineSize=100` | 5.7 | 22.7 |
| **Early** | 6.3 | 23.0 |

**Choice.** Early, with the former inlining limits: they cost about 6 CPU-seconds once, and smaller ones would cost every scan. A node's start and first load take 2 to 6 CPU-seconds more than with the defaults.

## Failed refinements

While C2's queue is long, HotSpot compiles at tier 2, and checks such a method again after 2,048 calls. About 3,200 methods stayed there. The guess was that releasing them would
gain more, but compiling them cost more than it saved within 120 s. In the run that gave 37,100:

| Also | Changes per CPU-second |
|---|---|
| `Tier2InvokeNotifyFreqLog=6` | 29,300 |
| No tier 2 (`Tier3DelayOn=100000`) | 33,200 |
| A check after 32 calls, and C2 after 180 | 32,200 |
| A check after 64 calls, still less inlining, and higher thresholds for the JDK's class generator | 31,500 |
