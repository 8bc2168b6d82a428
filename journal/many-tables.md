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

## The interval

The same 80 commits a second gave 5 or 40 snapshots, because a short group made the next one short. Now the interval is eight times a round's duration for each owner.
A group closes earlier if none of its commits arrived during the previous round and it is as large as that group, so the groups of scheduled writers never shrink by this rule.
It also closes 12 ms after a writer of the previous group returns, if no writer pipelines. `CommitQueueTest` models both.

## Fixed costs

At 500 tables the cluster made 1,100 polls, 820 table reads and 130 session starts a second. Idle polls are now held longer, check the term in the heartbeats' view,
and keep their sessions. Concurrent head updates share a log entry. The interval and these changes were measured only together, on eight cores of an idle machine, alternately:
`--profile host --nodes 3 --memory 3g --rows 1000000 --rate 20000 --writers 4 --readers 1 --lookup-rate 0 --side-tables 400 --warmup 25 --duration 20`.

| | Before | After |
|---|---|---|
| Server cores | 5.83, 4.57, 5.39 | 4.32, 4.90, 4.45 |
| CPU for a snapshot, ms; the target is 5 | 11.2, 9.4, 11.1 | 8.9, 10.1, 9.2 |
| Messages for a snapshot | 14.6, 13.3, 13.2 | 10.3, 10.1, 10.3 |
| The busy table's snapshots a second | 39.6, 5.0, 5.0 | 5.0, 5.0, 5.0 |
| Its delivery p50, ms | 39, 130, 143 | 132, 139, 134 |
| The small tables' delivery p99, ms | 67, 55, 104 | 54, 75, 57 |

The first old run fell into the fast mode, which has the lower median latency and the highest cost. The new rule gives that mode up.

The longer holds were removed after this measurement, which therefore overstates the gain by their share. A gateway notices a partition from the committer at a poll's timeout,
so with 501 open tables a commit reached a waiting reader after 2.9 to 5.2 s, against 1.1 to 1.9 s.
