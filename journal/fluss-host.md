# Fluss under the `host` profile

`peer` compares only the cost of writes on one node. The main job also has replicas, 40 readers and lookups, so `--compare` now runs `host` on Fluss 1.0.0.
[benchmarks.md](../docs/internals/benchmarks.md#peers) has the method. All runs had a machine of 32 cores to themselves.

## Choosing the options and the load

Fluss alone, with 10 million rows, 200,000 changes and 20,000 lookups a second, for 15 s after a warm-up of 20 s. One run each; the five that ended were verified.

| Buckets | Fetches wait for 8 MB | Changes per CPU-second; without lookups | Delivery p50; p99, s | Lookup p50; p99, ms |
|---|---|---|---|---|
| 256 | No (default) | 22,113; 26,790 | 47; 54 | 35; 1,221 |
| 256 | Readers, up to 100 ms | 20,785; 21,836 | 59; 74 | 35; 1,343 |
| 256 | Also replicas, up to 50 ms | 22,522; 26,280 | 47; 62 | 24; 999 |
| 32 | No | 25,624; 38,174 | 3.6; 7.5 | 60; 700 |
| 32 | Readers | 24,614; 37,353 | 2.9; 37 | 22; 330 |
| 32 | Also replicas | Did not end in 190 s; the cause is unknown | | |

The guess that fewer, larger fetches would lower the cost was wrong, so the defaults stayed. The servers used 7.5 to 9.7 cores, and the whole machine 15 to 20 on average,
start and preload included. The readers fell behind, probably because the one client process turns every record into an object for each of 40 readers; it was not profiled.
Those latencies would describe that process more than the servers. The comparison therefore uses half the rate and 16 buckets, which both systems hold.

A larger young generation for the clients (`-Xmn8g`) broke two runs: the server inherits the option, and the JVM's warning was read as its address.

## Result

The servers of 5a5586b0, and the benchmark of d4372d40. `--profile host --compare --buckets 16 --rows 10000000 --rate 100000 --warmup 30 --duration 20`, three rounds, all verified.

| Figure | Foldlake | Fluss |
|---|---|---|
| Changes a second | 99,255; 100,273; 100,250 | 100,544; 100,307; 100,227 |
| Changes per CPU-second | 24,044; 24,436; 24,473 | 15,337; 15,876; 17,120 |
| The same without analysts | 80,634; 80,582; 93,840 | 35,041; 36,977; 41,284 |
| Delivery p50, ms | 170; 168; 165 | 537; 461; 451 |
| Delivery p99, ms | 281; 281; 279 | 1,180; 1,065; 1,098 |
| Lookup p50, ms | 4.99; 4.96; 4.74 | 5.82; 2.26; 1.58 |
| Lookup p99, ms | 17.8; 18.8; 13.8 | 101.9; 48.1; 37.9 |
| Bytes written a change | 458; 442; 1,087 | 536; 537; 539 |
| CPU seconds that the hypervisor withheld from the round | 326; 62; 20 | |

Fluss has the lower median lookup latency in two rounds of three. Its tail latencies include the collection pauses of its client process.
