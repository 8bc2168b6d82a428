# What the fixes since 0.2.0 cost in speed

`foldlake bench --profile host --rows 10000000 --duration 25 --warmup 20 --memory 4g` on an otherwise idle 32-core AMD EPYC machine, alternating between
4dd66c49 and de26630c. All six runs were verified.

| Figure | 4dd66c49 | de26630c |
|---|---|---|
| Changes per CPU-second | 38,016; 39,514; 43,345 | 40,156; 40,924; 40,279 |
| The same without the analysts' CPU | 101,609; 96,084; 104,355 | 103,978; 108,899; 99,701 |
| Delivery p99, ms | 352; 309; 305 | 311; 309; 313 |
| Lookup p99, ms | 34; 19; 18 | 18; 20; 19 |
| Scan p50, ms | 352; 162; 187 | 220; 266; 246 |

The ranges overlap for every figure. Three runs cannot tell whether scans are slower.
