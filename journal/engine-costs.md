# The engine's remaining CPU and bytes

## Problem

`peer` needs about 1.5 times the changes per CPU-second of 0.1.0, and the main job at most 700 written bytes a change. An [earlier pair of runs](commit-path-comparison.md)
also suggested that ae3bf1c1 was 12% slower on `peer` than 0.1.0. This entry measures ae3bf1c1, and changes no code.

## Method

Three cores of a 32-core AMD EPYC virtual machine with a load average of 17 to 140. Profiles are from async-profiler's `ctimer`.

| Name | Command |
|---|---|
| Node | `bench --profile peer --rows 16000000 --memory 9g --warmup 30 --duration 25`, with the driver on the same cores |
| Owner | `EngineBenchmark 2400000 16 1250 3000 600 0.013 0 32`: about 80 rows a bucket and snapshot, as in `rehearsal` |

## No regression was found

Alternating, verified runs of Node, each profiled for 20 s. Runs of Owner shared the cores during parts of the second and third pair.

| | ae3bf1c1 | 0.1.0 (e05c82b1) |
|---|---|---|
| Changes per CPU-second | 394,126; 306,023; 288,694 | 301,034; 318,552; 279,339 |
| Written bytes a change | 157; 158; 159 | 203; 202; 201 |
| Delivery p99, ms | 336; 420; 436 | 412; 635; 537 |
| Share of the changelog's encoding, in one profile | 15.5% | 14.8% |

One build differs from itself by over 30%, so these runs cannot exclude a loss of a few percent.

## Stages

Percent of the samples, one profile each. Owner counts only the engine's thread.

| Stage | Node | Of that, string columns | Owner |
|---|---|---|---|
| Pack the changelog | 15.5 | 9.4 | 14.5 |
| Resolve changes and gather their rows | 9.6 | 5.4 | 12.7 |
| JIT compiler | 8.6 | | |
| Merges | 8.5 | 3.4 | 24.3 |
| Old rows from Parquet pages | 8.5 | At least 0.7 | 11.7 |
| Event loops: receive, decode and hash | 7.7 | | |
| Key search | 6.4 | | 13.5 |
| Sort | 6.0 | 3.0 | 2.4 |
| Write objects | 5.9 | | |
| Select and encode the new run | 5.6 | 3.5 | 8.2 |
| Garbage collection | 5.6 | | |
| Assemble buckets and plan merges | Under 1 | | 6.6 |

Strings take a quarter of Node. Four of the five string columns have at most 2,000 values, yet each stage copies their bytes, and the changelog, the new run and every merge hash them again.

## Written bytes

Owner, for one replica; one run each. The target is 233. Only some runs included large merges, which explains why the merges' bytes do not fall steadily.

| `max_sorted_runs` | Mean and highest run count | Changelog | New run | Merges | Positions | Sum |
|---|---|---|---|---|---|---|
| 32 | 14.8; 21 | 86 | 81 | 148 | 10 | 325 |
| 40 | 17.7; 26 | 86 | 81 | 121 | 10 | 298 |
| 48 | 20.6; 31 | 86 | 81 | 144 | 10 | 321 |
| 64 | 27.2; 41 | 86 | 81 | 129 | 12 | 308 |

The target leaves merges 56 bytes, less than one rewrite of a row. **Merging later does not reach it**, even with twice the runs.

## Failed attempt

`-XX:MaxTenuringThreshold=1` left the collector at 12.4 ms a snapshot in one run of Node, against 9.4 to 12.7 in four runs without it.

## Not built

The first two were [built later](dictionary-codes.md). The estimates are from the profile. Together they give about 1.3 times, which is short of the target.

| Option | Estimated share of Node |
|---|---|
| An append-only dictionary for each string column of a table. Rows carry 16-bit codes from the sort through young runs and merges, and both encoders renumber codes without hashing. No stored format changes | 18%; none for columns with many distinct values |
| Numbers are packed from their `long[]`, without the Arrow buffer and its two copies | 1.5% |
| One table of page addresses and anchors for each column of a cached file | 2% |
| zstd for the short strings of young files, which their owner never reads by position | Costs CPU; about 15 of a new run's 81 bytes |
