# The baseline commit

`5f922de`, tagged `baseline`, is the first commit on which `foldlake bench --profile host` completed and verified.
Later versions are measured against it, alternately and on a quiet machine; those runs are in docs/performance.md.

This first run was on a 32-core AMD EPYC machine that other jobs had at a load average of 100 to 200, so its latencies
say little. The readers fell 39 s behind while the machine was busiest, and caught up.

| Figure | Value |
|---|---|
| Rows; preload | 100 million in 96 s |
| Changes a second | 200,235 of 200,000 offered, for 5 minutes |
| Changes per CPU-second, all server processes | 21,979 (9.1 cores) |
| The same without analysts | 38,374; the analysts cost 5.4 cores |
| Delivery p50; p99 | 483 ms; 39 s (410 to 570 ms in the seconds sampled while the machine was calmer) |
| Lookup p50; p99 | 21 ms; 5.5 s |
| Sorted runs, mean; maximum | 13.3; 22 |
| Bytes written per change, 3 replicas | 1,208 |
| Verified | 82 million changes, 40 readers, 83,300 sampled writes, 7,492 lookups, 36 scans |

The largest gap is not in the commit path: 20,000 single lookups a second cost about 225 µs each, against about 2 µs of
work in the table. Each small batch pays for a head read, three calls and several thread switches.
