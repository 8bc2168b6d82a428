# Many active tables

**Problem.** Three nodes with `--memory 3g` and their driver share four cores. Tables of 16 buckets each take a commit of 100 rows a second and have a reader,
beside one table of 256 buckets with 80 commits a second. With 500 tables the cluster collapsed. All figures are from single runs on a machine whose disk
other work used heavily; its load average was between 14 and 137.

**Causes,** from a CPU profile and the counters at 150 tables:

- Nothing bounded the rounds, while a node ran only a few small merges at a time. Compaction fell behind, and the committers then spent a quarter of the CPU,
  mostly on reviewing delayed groups, 1,700 times a second.
- Slow prepares gave small tables more owners, which made each snapshot more expensive.
- Each table had a thread at its committer and one at each gateway.

## Bounded rounds

| 500 tables | Before | Bounded rounds, no thread for a table |
|---|---|---|
| Changes a second, of 70,000 | 28,000, with errors | 68,700 |
| Snapshots a second; with 150 tables | 72; 77 | 187; 224 |
| Commit p50, p99 of the small tables | 12, 40 to 64 s | 1.9, 3.7 s |
| Longest commit gap of the busy table | 108 s | 4.7 s |
| Threads of a node | 1,344 to 2,389 | 372 to 480 |

Alternatives that were considered and not built:

- **Slots for each owner,** against silent owners. A table with several owners would hold the slots of the healthy ones. A timeout of the slot needs no knowledge of the cause.
- **Exact fair queuing.** A table's cost grows with its group, and so with its wait. Among 500 tables, one with ten times the cost would wait for ten cycles, so the delay is capped.
