# What the fixes since d310476 cost in speed

`foldlake bench --profile host --rows 5000000 --duration 30 --warmup 20 --memory 4g` on an otherwise idle 32-core AMD EPYC machine, alternating between
d310476 and 3eaeec37. All six runs were verified. The medians of 3eaeec37 lie within the ranges of d310476, as did those of a7278465 and, or below them, of 7fd2e55d in earlier comparisons.
The worst run of 7fd2e55d had a commit p99 of 313 ms and a delivery p99 of 485 ms.

| Figure | d310476 | 3eaeec37 |
|---|---|---|
| CPU seconds of the whole run, with the driver | 1,381; 1,229; 1,308 | 1,297; 1,275; 1,268 |
| Delivery p99, ms | 340; 315; 324 | 322; 315; 342 |
| Lookup p99, ms | 24; 17; 19 | 19; 17; 17 |

Not measured: S3, SQL, the Python client, the Debezium import, and Flink with before-images.
