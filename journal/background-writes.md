# Merges beside commits on one disk

## Problem

The delivery p99 of the full `host` profile was 0.4 to 1.6 s, and up to 12 s on a worse day, while most seconds stayed near 350 ms. The time
series showed the slow seconds together with disk writes of 400 to 1,100 MB/s, against 170 otherwise. All 256 buckets grow alike, so their
large merges fall due together. In the slowest 1% of prepares, 287 of 367 ms were the wait for uploads; the median prepare waited 7 of 42.
My first guesses, collection pauses and recompilation, explain tens of milliseconds.

## Options

100 million rows, four nodes on one disk, an otherwise idle machine.

| Build | Runs | Delivery p99, ms | Commit p99, ms | Large merges | Most sorted runs |
|---|---|---|---|---|---|
| Neither change | One of 110 s | 1,229 | 946 | 83 | 20 |
| Background syncs | One of 110 s | 643 | 528 | 170 | 25 |
| Background syncs and pacing | Three of 55 s | 469; 377; 406 | 313; 285; 299 | Not recorded | 21; 20; 24 |
| c979491, alternating with the last row | Two of 55 s | 12,452; 5,145 | 9,437; 4,227 | Not recorded | 21; 22 |

- **Background syncs.** A holder syncs one compaction output at a time, every 2 MiB, and a writer has at most two such objects above 8 MiB in
  flight. It halved the p99, but not enough: the disk was still saturated, and slower merges let a bucket reach 25 runs, where commits are delayed.
- **Pacing** (`LargeMergePacer`) delays the start of a merge and not its writes, so a waiting bucket holds no runs and goes on with small merges.
  The factor of 6 was not tuned. Pacing was not timed without background syncs, nor on tables of billions of rows.
- **Pausing uploads during a prepare** was not built: where prepares fill the whole interval, it would starve compaction.

Pacing moves work past the end of a short run, so the bytes written in those 55 s overstate its gain.
