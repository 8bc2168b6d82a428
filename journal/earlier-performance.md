# Figures on one machine before 0.1.0

These come from many builds, with the targets of their time. [docs/performance.md](../docs/performance.md) has the current figures.

Figures are from a virtual machine with 32 AMD EPYC cores, 125 GB of memory, one disk and JDK 25, unless a row says otherwise.
Other jobs shared it, so expect differences of 30% between runs. Every run verified its answers.
[benchmarks.md](../docs/internals/benchmarks.md) gives the method, and [scale.md](../docs/scale.md) the figures on many machines.

## Beside Paimon and Fluss

32 million rows, 16 buckets, 400,000 changes a second, one node and one replica, for 60 s on 16 cores. The three systems ran in
turn, three times, while tests used the other cores. Only Foldlake (commit 285f57b) syncs to disk and pays for serving a reader.

```sh
bin/foldlake bench --profile peer --compare --memory 28g
```

| System | Changes per CPU-second | Median | Changes a second | Delivery p99, ms | Bytes written a change |
|---|---|---|---|---|---|
| Foldlake | 334,505; 311,345; 315,576 | **315,576** | 399,000 to 401,000 | 332; 342; 350 | 212 to 213 |
| Apache Paimon 2.1.0 | 56,062; 58,600; 61,959 | 58,600 | 390,000 to 400,000 | 4,063; 3,523; 4,112 | 398 to 413 |
| Apache Fluss 1.0.0 | 65,581; 65,834; 68,743 | 65,834 | 365,000 to 401,000 | Not measured | 284 to 301 |

Foldlake's median is 5.4 times Paimon's and 4.8 times Fluss's, below the targets of 8 and 6. These tables fit
in memory, and 60 s is too short to include a rewrite of the oldest rows. The journal has [earlier builds](peer-profile.md).

## With replicas and 40 readers

`bin/foldlake bench --profile host --memory 12g`: 100 million rows, 4 nodes and 3 replicas, for the profile's 5 minutes. This is one run of ccf459d, while
tests ran on the same machine. The journal has [shorter runs of earlier builds](host-profile.md) on a machine of their own.

| Figure | Result | Target | Met |
|---|---|---|---|
| Changes a second | 199,977 | 200,000, within 1% | Yes |
| Changes per CPU-second, analysts' CPU included | 29,883 | 60,000 | No |
| The same without the analysts' 4 cores | 60,884 | 100,000 | No |
| Delivery p50, p99 | 266, 651 ms | p99 500 ms | No |
| Lookup p50, p99 | 6.7, 32 ms | p99 10 ms | No |
| Bytes written a change | 1,335 | | |
| Most sorted runs in a bucket | 23 | 32 | Yes |

## Reads during ingest

`bin/foldlake bench --profile reads --memory 10g --warmup 10 --duration 8`: one run on an idle machine, shortly before 2881117.
Rows marked * are from one run of 6dbf9b7 or earlier, with four nodes and the driver on 16 busy cores.

| Figure | Result | Target | Met |
|---|---|---|---|
| Scan through Flight, 14 and 2 columns, rows per CPU-second | 4.4 and 17.0 million | 4 and 20 million | Not with 2 columns |
| The same*; on a compacted table* | 4.5 and 24.6 million; 5.0 and 24.9 million | At most 1.5 times better | Yes |
| Scan in process* (`EngineBenchmark`) | 12 to 18 and 59 to 104 million | 8 and 40 million | Yes |
| Batched lookups per CPU-second, 256 buckets | 278,000 | 300,000 | No |
| 20,000 single lookups a second: p50, p99; CPU each | 5.0 ms, 11.2 ms; 120 µs | p99 10 ms | No |
| Changelog rows read per CPU-second* | 10.4 million | 5 million | Yes |
| Catch-up beside 40 live readers (`--profile dunmore --rows 12000000 --rate 200000 --duration 45 --scan-interval 3`) | 8.7 times the write rate, for 3 s; the run's delivery p99 was 408 ms, and its maximum 721 | 3 times | Yes |
| First lookup after a restart* | 75, 96 and 135 ms | 100 ms | At the median |
| First lookup on a new gateway (`benchmarks/cold_lookup.py`), at a load average of 76 to 120 | 196, 300 and 251 ms; alternately without the [warm-up](../docs/internals/caches.md#warm-up), 882, 850 and 1,028 | 100 ms | No; not measured on an idle machine |

On 6 cores, `--profile host --rows 30000000 --rate 60000 --readers 4 --memory 6g --duration 40` has a commit p99 of 268 ms and a delivery p99 of 295 ms with `--lookup-rate 0`.
With `--lookup-rate 2000 --scan-interval 1` they are 360 and 414 ms (one run each of e2b14d25).

## Commit shapes and failures

`bin/foldlake bench --profile shapes --rate 200000 --memory 6g`: one run of 6dbf9b7 on 16 cores, with 4 million rows. See [commit-shapes.md](../docs/using/commit-shapes.md).

| Shape | Result | Target | Met |
|---|---|---|---|
| `tiny_commits` | 10,014 commits/s, p99 291 ms | 10,000 | Yes |
| `large_commit` of 1 GB | 10.3 s; small commits' p99 1.2 s | p99 2 s | Yes |
| `idle_table` | p50 28 ms, p99 59 ms | 50 ms | At the median |
| `kill_committer`, `pause_committer` | Commits resume after 1.0 and 1.7 s | 2 and 3 s | Yes; not always on [small machines](../docs/guarantees.md#measurements) |

`bin/foldlake bench --profile shapes --memory 4g --warmup 15 --duration 10`, with `--shapes` in this order: one run of e2b14d25. Four nodes with 3 replicas and the
driver shared 8 cores of a busy machine. The JIT compiler takes up to a third of such short runs, most in the first shapes.

| Shape | Changes a second | Changes per CPU-second | Bytes written a change | Commit p50, p99 (ms) |
|---|---|---|---|---|
| `bulk_load`, closed loop | 1,017,000 | 168,000 | 420 | 1,319, 4,784 |
| `uniform_updates` | 98,000 | 38,300 | 1,696 | 169, 287 |
| `string_key` | 100,000 | 36,800 | 2,416 | 173, 379 |
| `composite_key` | 100,000 | 53,400 | 1,420 | 157, 259 |
| `wide_rows` of 1,150 bytes | 12,500 | 5,500 | 11,573 | 163, 307 |
| `hot_key` | 100,000 | 86,000 | 695 | 138, 237 |
| `many_buckets` | 100,000 | 50,800 | 1,078 | 170, 281 |
| `tiny_commits`, 10,025 a second | 45,000 | 24,900 | 1,533 | 150, 248 |

## Stock Flight readers and large commits

`benchmarks/single_stream.py` reads from one of four nodes of `2g`, with one replica. Each node had one core of a busy AMD EPYC machine.
Lagging, on a gateway without the files, pyarrow reads everything, 4 of 14 columns and 4 of 64 buckets: the gateway receives 134, 22 and 8.8 MB, and sends as much.

These are the seconds from the acknowledgement of a commit of 300,000 rows of 750 bytes to its delivery, as the median and the worst of six readings. Later snapshots wait as long.

| Reader | Alone | Among 20,000 changes/s to the same keys |
|---|---|---|
| pyarrow (`bulk`) | 0.56 (0.85) | 2.2 (2.5) |
| The Python client (`bulk-client`) | 0.56 (0.62) | 1.8 (2.3) |

## Stream filters

`benchmarks/stream_filters.py` reads 2 million changes of 20 columns with pyarrow from one node of `6g`. Node and readers
shared three cores of a busy AMD EPYC machine. Figures are medians of five runs, for each change before the filter.

| Stream | Bytes sent | 1 reader: changes/s (worst) | Node CPU | 8 readers: node CPU for each |
|---|---|---|---|---|
| No filter | 61 | 3.0 million (2.9) | 91 ns | 46 ns |
| 50% match | 35 | 1.1 million (1.0) | 955 ns | 463 ns |
| 1% match | 1.1 | 2.3 million (1.9) | 513 ns | 122 ns |
| No match | 0 | 57 million (50) | 25 ns | 8 ns |
| 4 columns, 1% match | 0.5 | 8.3 million (7.5) | 152 ns | 43 ns |
| 2 columns, all updates skipped | 0 | 13 million (11) | 91 ns | 34 ns |

In the same run, adding a column to the table of 2 million rows took 30 to 57 ms.

## Memory

| Case | Result | Target | Met |
|---|---|---|---|
| `--profile peer --rows 100000000 --rate 60000` with memory for a fifth of the table, once on each of two 8-core machines | 63,200 and 71,200 changes per CPU-second: 0.50 and 0.44 of a table that fits | 0.5 | No |
| `benchmarks/memory_stress.py` at `--memory 2g` | At most 1,591 MiB | 2 GiB | Yes |

## Analysts

`benchmarks/analyst_interfaces.py`: three runs of c9b67ed on an otherwise idle machine, during the `host` load on 20 million rows.
That build ran DuckDB inside the node, parsed CSV on one thread and spilled between uploads; the SQL, write and import figures
have not been measured on an idle machine since. The SQL process adds CPU time to each scanned row and round trips to each lookup.

| Figure | Three runs | Target | Met |
|---|---|---|---|
| SQL mix, over DuckDB on a Parquet export | 2.70; 2.15; 1.98 | 2 | No |
| SQL key lookup p50, ms | 17; 17; 15 | 20 | At the median; p99 is 32 to 38 |
| Delivery p99 with 200 SQL connections, ms | 518; 549; 424 | 1,000 | Yes |
| Python scan, million rows/s | 2.4; 7.5; 6.7 | 3 | In two runs |
| Python write, million rows/s | 0.82; 0.76; 0.84 | 1 | No |
| CSV import, million rows/s | 0.68; 0.71; 0.73 | 1 | No |
| Iceberg table load and manifests (one run, 8 million rows, lighter load) | Under 1 s | 2 s | Yes |

Since the [owners aggregate](../docs/using/sql.md#work-on-the-owners), the same five queries take 1.16 times as long as on the export: one run on 10 million rows
without write load, with three nodes of 2 GiB on 4 shared cores. Queries that spill on such a gateway take 2 to 5 times as long.
[journal/sql-pushdown.md](sql-pushdown.md) has each query.

## History and column types

`benchmarks/history_and_types.py --rows N`, with three nodes of 2 GiB and the Python client on four cores of a busy machine. Each
figure is the range of three runs after a first one, in milliseconds. The large table has two `int64` columns, 16 buckets and 1,000 commits.

| | 1,000 rows | 10 million rows |
|---|---|---|
| Scan on one stream | 20 to 31 | 269 to 286 |
| Follower, to the end of its scan | 49 to 65 | 322 to 373 |
| Follower, first batch after a restart | 39 to 52 | 29 to 32 |
| Position of a time | 8 to 11 | 2 to 3 |
| All changes; with commit times | 24 to 27; 23 to 25 | 616 to 657; 580 to 617 |
| Changes of one key, from the gateway's cache; filtered by another column | 26 to 33; 22 to 27 | 60 to 74; 545 to 568 |
| The same in SQL, which has no cache | 57 to 63; 59 to 70 | 539 to 663; 647 to 786 |
| Two renames | 109 to 133 | 38 to 51 |

A batch of a small commit holds several buckets, so its storage node still decodes it for one key, and sends only that bucket.

With `--types`, for one million rows of a key and one column. With 1,000 rows, every type takes 26 to 60 ms to insert and 10 to 28 ms to scan.

| Column | Insert | Scan | SQL hash of the column | Stored bytes a row |
|---|---|---|---|---|
| `int64` | 661 to 1,224 | 62 to 82 | 84 to 117 | 7.6 |
| Time of day | 687 to 799 | 42 to 51 | 83 to 92 | 7.6 |
| UUID | 702 to 845 | 66 to 78 | 130 to 143 | 18.8 |
| List of four `int64` | 1,385 to 1,598 | 151 to 208 | 243 to 252 | 53.6 |
| Struct of a string and an `int64` | 1,234 to 1,351 | 93 to 136 | 198 to 244 | 34.2 |
| Map of two entries | 1,609 to 1,677 | 150 to 164 | 274 to 377 | 45.4 |

A nested column is [stored twice](../docs/formats/nested-value.md#in-a-data-file), and a query of one field reads the whole value.

## Flink

One task slot, 4 million `shipments` rows and 8 million changes, checkpoints every second and otherwise Flink's defaults. An update counts
as one change, although it is two rows. Times include the job's start. Flink and three nodes ran on one 32-core machine
that other work kept fully busy, and rates varied with that load. The range is that of three runs in one JVM, the first
of them cold. A source and a sink each use a second thread. The copy of the changelog ran without before-images,
as with `'sink.before-images' = 'false'`.

| Job | A second | A CPU-second of Flink |
|---|---|---|
| Changes, 14 columns | 710,000 to 1,150,000 | 310,000 to 720,000 |
| Changes, 4 columns | 1,660,000 to 1,840,000 | 880,000 to 1,280,000 |
| Snapshot, 14 columns | 1,380,000 to 1,520,000 | 630,000 to 1,160,000 |
| Copy of a snapshot: source and sink in the same slot | 610,000 to 660,000 | 340,000 to 480,000 |
| Copy of the changelog | 690,000 to 790,000 | 390,000 to 420,000 |
| Lookup join, buffer capacity 2,000 | 107,000 to 126,000 | 95,000 to 125,000 |

The billing example ran on the same machine with two slots, 4 million shipments, 1 million customers and 100,000 changes/s.
In five windows of 20 s without faults, its table was 0.4 to 0.6 s behind a commit's scheduled send at the median, and 0.7 to 1.3 s
at p99. When a node and the job were killed together, it was up to 20 s behind, and verified afterwards.

```sh
export FOLDLAKE_ENDPOINT=grpc://127.0.0.1:7400
./mvnw -Pflink -pl connectors/flink-tests -am test -Dsurefire.failIfNoSpecifiedTests=false \
  -DenableAssertions=false "-Dtest.jvm.options=-Xms2g -Xmx2g -XX:ActiveProcessorCount=4" \
  -Dtest=ThroughputBenchmark   # or BillingLagBenchmark, beside examples/billing/run.sh
```

## Merge rules

`foldlake bench --profile peer --rows 8000000 --warmup 12 --duration 12 --merge-rule RULE`, at 400,000 changes/s on an
otherwise idle 32-core AMD EPYC. The rules ran in turn, three times, and every run was verified.

| Rule | Thousand changes per CPU-second | Median, of last write's | Traffic |
|---|---|---|---|
| `last_write` | 288, 303, 340 | 100% | |
| `version` | 317, 322, 358 | 106% | Ordered by `updated_at` |
| `partial_update` | 301, 314, 323 | 104% | Commits omit 7 of 14 columns |
| `first_row` | 514, 528, 536 | 174% | Most updates are ignored |
| `aggregation` | 291, 321, 331 | 106% | A sum, a minimum and a maximum |

Runs of one rule differ by up to 18%, so only `first_row` differs measurably. The p99 of a commit was 350 to 401 ms under
`version`, `partial_update` and `aggregation`, and 313 to 330 ms under last write.

## The alerting example

[examples/alerting](../examples/alerting/README.md) is a complete job, with a resumable initial scan and a check against a
batch query. Its table is 115 to 237 ms behind its source at p99, from a source snapshot's timestamp until a client sees the
job's commit. That is three windows of 100 snapshots with `benchmarks/alerting_lag.py`, during `host` traffic of 200,000
changes a second on 16 million rows, without its lookups and other readers, on four nodes of a shared 32-core machine.

## TLS

Plan for about 11% more CPU: that share of the nodes' CPU samples was in TLS, a third of it in BoringSSL and the rest in copying and buffers for its 16 KiB records.
Whole runs differed by less, within their noise. Three alternating runs of each, all verified, on a 32-core AMD EPYC that other work overloaded
(load average 38 to 177), so the latencies are poor for both:

| | Changes per CPU second | Commit p50, ms | Lookup p50, ms | Delivery p99, ms |
|---|---|---|---|---|
| Without credentials | 10,767; 13,557; 11,740 | 162; 230; 154 | 6.3; 16.6; 5.2 | 317; 1,688; 305 |
| `--secure` | 10,843; 13,494; 11,471 | 203; 305; 170 | 9.7; 34.8; 6.9 | 590; 11,207; 375 |

```sh
eval "$(foldlake cluster start --data-dir cluster --memory 2500m --secure | grep ^export)"
foldlake bench --profile host --rows 2000000 --buckets 32 --rate 50000 --lookup-rate 5000 --warmup 25 --duration 20
```

The cost at saturation and across machines is not measured.

## The coordinator

Three coordinator processes and one client process on loopback, on a shared 32-core AMD EPYC virtual machine with one
disk and a load average of 25 to 75. Ranges cover the rounds after the first, in which the JIT compiler dominates. CPU is
the sum over all four processes.

| Figure | Mode | Result |
|---|---|---|
| Head update, one at a time | `latency` | p50 3.1 to 3.2 ms, p99 10 to 14 ms; 7 ms of CPU |
| Table read on a coordinator node | `latency` | p50 0.04 to 0.15 ms, p99 under 0.9 ms; 60 to 150 µs of CPU |
| Table read on another node | `latency` | p50 0.08 to 0.39 ms, p99 0.8 to 2.4 ms; 120 to 390 µs of CPU |
| Idle | `latency` | 5.7% of one core |
| Leader killed or paused: next commit | `failover` | 358 to 743 ms in 16 trials |
| Leader killed or paused: suspected | `failover` | 491 to 835 ms |
| Follower killed or paused: suspected | `failover` | 411 to 601 ms in 4 trials |
| 20 pauses, kills and deleted directories under load | `faults` | Longest commit 838 ms; 92,386 commits verified |
| 1,000 nodes and 100 tables, 980 commits/s | `scale` | Leader 0.87 to 1.01 cores (1.7 in the first 15 s); no false suspicion. The nodes share one process |

```sh
./mvnw -q -pl services/coordinator -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -XX:ActiveProcessorCount=4 -cp "services/coordinator/target/classes:services/coordinator/target/test-classes:$(cat services/coordinator/target/classpath)" \
  io.foldlake.coordinator.CoordinatorBenchmark "$(mktemp -d)" 9000 latency
```

## The file service

CPU time of all nodes together, as the range of three rounds, on an overloaded 32-core AMD EPYC virtual machine with ext4 and loopback TCP.
A put includes its share of the deletion.

| Operation | One replica | Three replicas, one of them local |
|---|---|---|
| Put 4 KiB | 0.4 to 0.9 ms | 1.0 to 1.2 ms |
| Put 256 KiB | 0.6 to 0.9 ms | 2.8 to 3.4 ms |
| Put 4 MiB | 2.8 to 8.2 ms | 17 to 18 ms |
| Put 64 MiB | 41 to 104 ms | 221 to 234 ms |
| Read 256 bytes, local and in the page cache | 1.4 to 2.2 µs | 1.4 to 2.0 µs |
| Read 1 MiB, local and in the page cache | 0.17 to 0.19 ms | 0.19 to 0.20 ms |
| Read 256 bytes, remote | | 0.17 to 0.19 ms |
| Read 1 MiB, remote | | 1.5 to 1.6 ms |

```sh
./mvnw -q -pl services/storage -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -Xms2g -Xmx2g -XX:+UseTransparentHugePages -XX:+AlwaysPreTouch --enable-native-access=ALL-UNNAMED --add-opens=java.base/java.io=ALL-UNNAMED \
  -cp "services/storage/target/classes:services/storage/target/test-classes:$(cat services/storage/target/classpath)" \
  io.foldlake.storage.StorageBenchmark "$(mktemp -d)"
```

`PackingBenchmark DIRECTORY count 2500000`, on the same class path with `-Xmx128m` and one core, stores 2.5 million objects of 400 bytes on one node.
They take 1.46 GB and 20 MB of heap. Listing them takes 1.9 s, and deleting them 79 s.
