# Idle tables and the metadata budget

**Problem.** Every table had a committer with a thread, two timers and its head in memory. 2,000 empty tables took 113 s to restart and idled on
1.2 cores, and 4,000 never came back: all committers raised their term at once, timed out and retried. Forty tables of 4,096 buckets filled a 2 GiB node's heap by the
19th commit, because caches were bounded per table and by count.

## When a table needs a committer

| Option | Verdict |
|---|---|
| Keep all committers, and bound only the starts | It restarts, but the threads and the idle CPU remain |
| Keep each table's due time in its worker's memory | No format change. But every restart and every failed node must visit all tables to find the times, and tags and consumers must be polled |
| Run maintenance without a term | Expiry would be safe, but two nodes could delete under one term, and an audit would take that for a loss. Compaction needs a committer anyway |
| **Store the due time in the coordinator, and start an ordinary committer for it** | Chosen. There is one path, and a table at rest costs an entry of the view |

The coordinator lowers the time itself when a tag or a consumer releases objects. It does so during a term too, which costs one more term and closes the race with the last pass.

Three things were not foreseen:

- A fixed idle timeout does not bound the threads: a client that visits 300 tables a second keeps 9,000 active. A gateway now closes unused sessions after a second once it has 256.
- Activations change the view, and each change woke every committer and the repair loop, and recomputed the owners. They now ignore changes that concern only tables.
- With no committer running, the first commit after a restart still took 30.6 s, 18 s of it in the catalog check, which listed every table. A term now stores a catalog copy before its first manifest,
  so the check can skip idle tables: 13.6 s.

Clients describe a table when they open it, which activates it, since scans are routed by the owners in the reply. Opening 10,000 tables therefore costs 10,000 terms.

## Metadata

Forty such tables have 3.3 million runs at their peak, about 750 MB decoded, for 200 MB of rows. Two ways to shrink that were only estimated: compact slices would halve it, and merging tiny runs early
would quarter it at the price of more merges. Neither gives a bound, so the heads themselves had to become evictable.

| Step | Forty tables, four writers, 2 GiB |
|---|---|
| One byte budget for all caches; the committer keeps only the name of its head; rounds wait for their head's size | Bounded, but the run was stopped at commit 21. Collections paused 7.8 of 10 s, and a third of the samples were periodic maintenance that reloaded heads |
| Loads wait for their size too; expiry and the polling of compactions do not reload an evicted head unless they are due | All 30 commits finish. A commit takes 0.2 to 0.5 s, and up to 3.5 s while all 164,000 buckets merge |

The first size estimate visited every run of each changed bucket, which is several cache misses a run in every round. It now skips the runs that two states share.
A table's caches are evicted whole: its snapshots share most runs, so evicting one frees almost nothing.

What remains is the cost of a miss: such a table decodes up to 80,000 runs for a commit, and the collector copies them. Collections paused 4.9 of 10 s during the merges.

**Forty writers at once** still filled the heap at commit 21, which four had hidden. Rounds ran in turn, so 55,000 finished merges waited for theirs, each with its input runs and row mappings:
1.1 million runs in all. A table without pending merges now plans none while the node's pending ones hold half the metadata budget. All 30 commits then finish, the slowest in 39 s, while builds shared the four cores.
