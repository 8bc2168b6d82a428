# Why new and parallel readers are late

**Method.** Commit ae3bf1c1, `rehearsal` with 4 nodes, 64 buckets, 2 million rows and 25,000 changes/s; 30 s of warm-up and 20 s measured.
Nodes and driver shared five cores of a busy machine, at times with a build. Each row is one run.

| Subtasks of each of 40 jobs | Changes/s | Server; driver cores | Delivery p99 | Longest delivery with warm-up | Table reads from the coordinator |
|---|---|---|---|---|---|
| 1 | 25,051 | 0.87; 0.46 | 260 ms | 2.6 s | 512 |
| 4 | 19,040 | 1.96; 2.95 | 22 s | 44 s | 2,040 |
| 16 | 8,862 | 2.57; 1.97 | 26 s | 49 s | 4,733 |

| Guess | Finding |
|---|---|
| Encoding the selected buckets | Not the first limit: with 4 subtasks nothing was converted |
| The lower class of lagging readers | Not in the one profile. Whole-table readers were up to 37 s late, while the streams took 48 samples on two nodes |
| The client's decoding | In that run, unpacking took 7,592 of the driver's 11,800 samples on the reading threads alone, and the JIT compiler 378. The readers then caught up 274 snapshots within 10 s. The likely cause is that 40 threads in profiled code starve the compiler |
| Each client's fixed costs | With 8 subtasks, the 320 timer threads took a fifth of the driver's CPU at the start. Each reader also calls `locate_buckets` every 2 s, at two coordinator reads |

One full-row reader that shared four cores with its node caught up at 2.67 million changelog rows/s, or about 1.4 million changes/s
(`--profile reads --phases CATCH_UP`, one run of 10 s).

Bounding the concurrent decoding of a process, one timer thread, a routing version in the markers and row masks for other buckets are not measured yet.
