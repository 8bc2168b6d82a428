# The commit path beside 0.1.0

Three alternating, verified runs of each build on 32 cores, in the order of the runs.

| Figure | e05c82b1 | New |
|---|---|---|
| `rehearsal` at ce3553e2: changes per CPU-second | 24,620; 24,946; 23,011 | 36,294; 37,771; 38,411 |
| Delivery p99, ms | 272; 272; 279 | 264; 264; 261 |
| Longest delivery with the warm-up, ms | Not reported | 2,605; 1,147; 1,368 |
| Calls and syncs of a snapshot | Not reported | 216 and 83; 199 and 72; 212 and 83 |
| `peer` for 20 s at 3492de29: changes per CPU-second | 238,201; 269,001; 368,050 | 254,673; 258,008; 324,837 |

Earlier compilation gave about 10% on two nodes and none after four minutes, so that part of the gain does not last. The host was contended during
the first two pairs of `peer`. In the quiet third pair, the new build was 12% worse; the cause is not known. It still had the smaller inlining limits.
