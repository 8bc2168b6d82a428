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

With unflushed files, dictionary codes, the interval rule and standbys (018c9ace with 0e611baa), on a more contended host:

| `rehearsal` | e05c82b1 | New |
|---|---|---|
| Changes per CPU-second | 20,402; 18,694; 20,124 | 37,065; 33,268; 33,596 |
| Delivery p99, ms | 301; 313; 297 | 266; 276; 272 |
| Bytes written a change | 1,224; 1,231; 1,194 | 674; 678; 665 |

A small `host` at f765c734, with `--rows 20000000 --memory 8g --warmup 25 --duration 20 --scan-interval 5`:

| Figure | e05c82b1 | New |
|---|---|---|
| Changes per CPU-second | 33,195; 37,913; 38,420 | 35,768; 36,146; 40,104 |
| The same without analysts | 84,577; 80,170; 84,884 | 98,238; 111,589; 109,735 |
| Analysts' cores | 2.87; 2.84; 2.66 | 3.74; 3.67; 3.22 |
| Delivery p99, ms | 406; 354; 379 | 313; 305; 305 |
| Lookup p50, ms | 5.1; 5.1; 4.9 | 3.5; 3.4; 3.3 |
| Lookup p99, ms | 39; 21; 18 | 18; 17; 17 |

The analysts cost 29% more than on e05c82b1, which cancels the gain of the commit path.
