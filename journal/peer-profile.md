# Earlier runs of the `peer` profile

Commit 6dbf9b7 and Fluss 0.9.1, by the method of [the later figures](earlier-performance.md#beside-paimon-and-fluss).

| System | Changes per CPU-second | Median | Changes a second | Delivery p99, ms | Bytes written a change |
|---|---|---|---|---|---|
| Foldlake | 336,930; 385,198; 276,956 | **336,930** | 399,000 to 401,000 | 619; 338; 387 | 210 |
| Foldlake at the tag `baseline` (5f922de) | 256,143; 173,639; 204,153 | 204,153 | 399,000 to 400,000 | 1,139; 1,475; 1,221 | 219 to 222 |
| Apache Paimon 2.1.0 | 64,083; 64,574; 53,597 | 64,083 | 387,000 to 401,000 | 3,506; 2,408; 3,359 | 402 to 419 |
| Apache Fluss 0.9.1 | 85,408; 66,668; 67,616 | 67,616 | 364,000 to 384,000 | Not measured | 268 to 307 |

Within a round, Foldlake was 5.2 to 6.0 times as efficient as Paimon, and 3.9 to 5.8 times as efficient as Fluss. These tables fit
in memory, and 60 s is too short to include a rewrite of the oldest rows.

Merge rules, schema changes, security and metrics cost this profile nothing measurable. In three alternating runs of
`--profile peer --warmup 18 --duration 15` on an idle machine, commit c979491 gave 278,298; 302,734 and 301,429, and a build
with those features gave 292,541; 333,256 and 282,053.
