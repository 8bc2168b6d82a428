# What the fixes since d310476 cost in speed

`foldlake bench --profile host --rows 5000000 --duration 30 --warmup 20 --memory 4g` on an otherwise idle 32-core AMD EPYC machine, alternating between
d310476 and 7fd2e55d. All six runs were verified. The medians of 7fd2e55d lie within or below the ranges of d310476, and its last run had the worst tails.

| Figure | d310476 | 7fd2e55d |
|---|---|---|
| CPU seconds of the whole run, with the driver | 1,502; 1,341; 1,240 | 1,417; 1,253; 1,259 |
| Commit p99, ms | 272; 272; 260 | 264; 261; 313 |
| Delivery p99, ms | 369; 338; 334 | 336; 328; 485 |
| Lookup p99, ms | 31; 20; 18 | 19; 18; 36 |

Not measured: the later changes to the size of commit groups and to lookups, S3, SQL, the Python client, and Flink with before-images.
