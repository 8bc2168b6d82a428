# Loads whose commits arrive out of key order

## Problem

After the load of `dunmore`, 0.2.0 wrote 2,512 bytes a change where 0.1.0 had written 1,219, and its delivery p99 was four times as long.
A quarter of `dunmore`, with both versions side by side on 15 two-core servers each, showed the same: 4,165 against 1,581 bytes.

`files()` gave the cause. Three drivers load each bucket, and drift apart. One bucket ended the load like this, in thousands of rows and slices a run:

```
4720/58 3864/33 523/6 197/2 196/2 197/3 195/3 196/2 197/2 196/3 196/3 197/3 196/2 196/2 184/2 261/4
```

- Runs were joined without copying only if each one's keys were below the next one's. Interleaved runs stayed, and took 14 of the 18 that a bucket has before it merges.
- Two commits of one snapshot became one slice. Its key bounds covered the gap between them, so it overlapped every slice that a slower driver put there.
- The first update then overlapped all of them, and the merges that made room for young runs rewrote half of the table. Their outputs had no row files, so applies took 1 to 2 s.

0.1.0 has the same rules. Its load had fewer, larger snapshots and left fewer runs in this comparison.

My first guess, that standbys overflow the row files' volume and cause evictions, was wrong as a cause: the row files written were the merges' outputs, once for the owner and once for the standby.

## Options

| Option | Result |
|---|---|
| Give each driver of the benchmark its own buckets | Not built. It would hide the cost from the benchmark alone, and real loads are parallel too |
| Join runs that overlap a little, and rewrite the overlaps | Not built. By estimate, each join would rewrite the whole stretch between the slowest and the fastest writer, one to two times the table in all |
| Give each commit's 4 MiB or more of consecutive rows a file, and join runs with disjoint slices in any order | Chosen |

The same bucket now ends its load as `8912/136` and some runs of one commit, which the first merge joins. No loaded row is written twice.
A table has about a third more files, since commits no longer share one. Rows under a merge rule other than last write are written in steps of 12,288 keys, so their commits are separated only if a step has 4 MiB.
