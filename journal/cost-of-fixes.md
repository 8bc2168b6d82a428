# What the fixes since d310476 cost in speed

`foldlake bench --profile host --rows 5000000 --duration 30 --warmup 20 --memory 4g` on an otherwise idle 32-core AMD EPYC machine, alternating between
d310476 and a7278465. All six runs were verified. The medians of a7278465 lie within the ranges of d310476. Those of 7fd2e55d were within or below them in an earlier comparison,
whose worst run had a commit p99 of 313 ms and a delivery p99 of 485 ms.

| Figure | d310476 | a7278465 |
|---|---|---|
| CPU seconds of the whole run, with the driver | 1,404; 1,248; 1,274 | 1,399; 1,254; 1,263 |
| Commit p99, ms | 264; 257; 258 | 270; 257; 257 |
| Delivery p99, ms | 346; 313; 313 | 344; 315; 317 |
| Lookup p99, ms | 24; 16; 18 | 23; 18; 18 |

Not measured: S3, SQL, the Python client, the Debezium import, and Flink with before-images.
