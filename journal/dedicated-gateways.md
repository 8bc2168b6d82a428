# Dunmore with dedicated gateways

The longest run at full size, on a build before d315750. [one-core-owners.md](one-core-owners.md) has the runs with equal nodes.

| Machines | Roles | Clients |
|---|---|---|
| 48 with one core | Storage, worker, gateway. Row files on the second volume | Scans; the writers on 10 of them |
| 3 with two cores | Coordinator, storage, gateway, `--memory 7g` | Lookups |
| 5 with two cores | Storage, gateway, `--memory 7g` | 6 to 9 live readers each; the paused reader on one |

Nodes had `FOLDLAKE_JAVA_OPTIONS="-XX:G1HeapRegionSize=4m -XX:MaxGCPauseMillis=50"`, whose effect was not measured. They ran without TLS, on a build that
predates schema changes, merge rules and some fixes that [the journal](overload.md#the-hour) lists.

**Load.** 3 billion rows took about 1,210 s, or 2.5 million rows/s, with `--preload-by-bucket`, six drivers and all 56 nodes as workers.
The table has 67 bytes a row. Commits across all buckets loaded 1.45 million rows/s, in a run that was stopped at 510 million rows.
The first traffic afterwards nearly stopped for four minutes, while [row files](../docs/operating/memory.md#row-files) were built.

**Traffic.** Eight four-core drivers ran the following on that table, after shorter runs had warmed the nodes up.

```sh
bin/foldlake bench --profile dunmore --endpoint "$GATEWAYS" --keep-table --seed 1 --rate 300000 --warmup 90 --duration 3600 \
    --pin "WRITERS=$WRITERS" --pin "READERS=$READERS" --pin "PAUSED_READER=$PAUSED_READER" --pin "LOOKUPS=$LOOKUPS" \
    --run-id hour --driver-count 8 --driver-index "$INDEX"
```

The rate is below the profile's. At 400,000/s, commits held for 100 s with a p99 of 1.2 to 2.0 s, but the gateways could not
[send 720 MB/s](fan-out.md), and some readers fell steadily behind.

| Figure | Result | Target |
|---|---|---|
| Changes a second | 300,000 | 400,000 |
| Delivery p50, p99, p99.9 | 1.5, 77, 85 s | p99 1 s, p99.9 2 s |
| Each second's delivery p99, until second 3,000: median, 90th and 99th percentile | 1.7, 4.3, 29 s | |
| Changes a CPU-second; without analysts | 16,700; 26,000 in the 33 s before the faults | 25,000 |
| Lookups a second; p50, p99 | 20,000; 88, 790 ms | 20,000; p99 50 ms |
| Scans; p50, maximum | All 360; 7.1, 45 s | One every 10 s |
| The reader 30 minutes behind | Caught up in 1,205 s, at 2.5 times the write rate | 3 times |
| Sorted runs a bucket: mean, maximum | 14.4, 25, and level | Level, at most 32 |
| Large merges; superseded rows at the start and the end | 5,572; 5 and 12% | |
| Write amplification, with replicas and row files | 10.5 | |
| Space amplification; stored bytes at the start and the end, without row files | 1.58; 672 and 731 GB | Level |

![Rate, latency, CPU, sorted runs and disk use of the Dunmore run](../docs/images/dunmore.png)

| Seconds | Disturbance |
|---|---|
| 440 to 520 | A live reader was up to 42 s behind, while commits were normal. The cause is unknown |
| 2,400 and 3,550 | Commit gaps of 15 and 13 s. An owner was suspected during a pause, and a slow worker then stalled a round. The cause of the first is fixed, but not measured again |
| 3,020 to 3,480 | A consumer of an earlier run had held the whole changelog, so disks reached their reserve at 1,043 GB. Commits were refused, for 60 s at the longest, until it was deleted by hand. The backlog then drained at 366,000/s |

**Faults** followed the measured period, at the same offered rate.

| Second | Fault | Result |
|---|---|---|
| 3,736 | Power loss of the coordinator leader, restarted after 6 s. Only its Raft directory lost unsynced writes | A commit gap of 1.3 s |
| 3,760 | The committer, also an owner, cut off for 12 s | A new committer after 1.9 s, and its first snapshot after 9 s. The buckets' new owners had no row files, and the rate stayed at about a third |
| 3,810 | An owner's machine destroyed, during that backlog | The next snapshot after 2.4 s. The rate was still only 240,000/s when the run ended, 40 s later |

No request failed, but the drivers dropped lookups that were 10 s late, and commits still unsent at the end. All 41 readers' folds of 1.14 billion changes
equaled the final scan of 3,142,133,585 rows, and each of 377 scans equaled the fold at its snapshot.
