# What the fixes since d310476 cost in speed

`foldlake bench --profile host --rows 5000000 --duration 30 --warmup 20 --memory 4g` on an otherwise idle 32-core AMD EPYC machine, alternating between
d310476 and a2188a03. All six runs were verified. The medians of a2188a03 lie within the ranges of d310476, as did those of 3eaeec37, a7278465 and, or below them, of 7fd2e55d in earlier comparisons.
The worst run of 7fd2e55d had a commit p99 of 313 ms and a delivery p99 of 485 ms.

| Figure | d310476 | a2188a03 |
|---|---|---|
| CPU seconds of the whole run, with the driver | 1,479; 1,322; 1,497 | 1,421; 1,367; 1,452 |
| Delivery p99, ms | 350; 328; 356 | 330; 342; 350 |
| Lookup p99, ms | 24; 17; 24 | 19; 20; 23 |

Not measured: S3, SQL, the Python client, the Debezium import, and Flink with before-images.
