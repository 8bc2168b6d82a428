# A node's first takeover

## The problem

Commits should resume within 2 s of a crash. On slow two-core machines, 8 of 35 kills took longer, up to 4.1 s
([black-box-test.md](black-box-test.md)). A small table has one committer and one owner, so its successor has often never
run their code. That this was the cause was a guess.

## Method

Three nodes with all roles and `--memory 1g`, each pinned to one core of a shared 32-core virtual machine, served the
black-box workload without maintenance: 100,000 keys, with writers, readers, scans and lookups. After 12 to 22 s the committer,
which was also the only owner, was killed. Each kill had a new cluster, so the successor had never been either. *Takeover* is
the time from the kill to the successor's log line. *Resumption* is the time to the first acknowledgement of a snapshot that it
published. Old and new ran in pairs, at the same time, and swapped cores after each pair.

These cores are too fast to miss the target. A second series therefore stopped the nodes for 8 ms of every 12 ms from the kill
on, with `SIGSTOP` and `SIGCONT`. That gave 2.1 to 4.3 s, as on the slow machines.

## Profile

One kill each, unthrottled, with async-profiler on the successor. The table has its CPU time from the takeover to the resumption
(0.85 s) without the warm-up, and in the 0.25 s after the takeover with it. It includes the reads that the node served meanwhile.

| CPU time (ms) | Cold | Warmed up |
|---|---|---|
| C1 and C2 compiler threads | 242 | 64 |
| Interpreter | 142 | 38 |
| Class loading and initialization | 90 | 8 |
| Linking of lambdas and method handles | 74 | 8 |
| Construction of Jackson serializers | 16 | 4 |
| Compiled code | 196 | 96 |
| Other | 20 | 12 |
| Total | 780 | 230 |
| Classes loaded; of those, lambdas and lambda forms | 416; 262 | 51; 34 |

The cold successor's core was 92% busy, and 72% of that was the JVM's own work or interpretation. In the wall-clock samples of the
committer and the preparer, no read from storage was among the 16 most frequent stacks; the committer mostly waited for the prepare.
So for a table this small, cold caches are not the cause. A large table's were not profiled.

## Options

| Option | Verdict |
|---|---|
| An ahead-of-time class cache | Not built. It addresses loading and linking, 21% of the profile, but leaves the interpreter and the compilers, 49%. It also needs a training run for each build and JDK |
| Call `TableEngine` on an in-memory store | Not built. It misses the committer, the owner's service and their messages: 96 of the 416 classes were in `server` |
| Give every worker a bucket of each table | Not built. Each snapshot of a small table would wait for more nodes and write more files |
| A private one-node cluster in memory | Chosen: `WarmUp` |

The warm-up runs the real `TableServer` on `MemoryObjectStore` and `InMemoryLogGroup`. Its transport encodes every message,
so that the serializers exist. It makes 12 commits of 400 rows and a full compaction, and then repeats them on a second server,
which takes over from the stored files. Only `NodeMain` starts it, after the node has joined, so start-up, `LocalCluster` and the
simulation do not run it. No other size was tried.

## Results

Seconds, in the order of the runs.

| Series | Measure | Cold | Warmed up |
|---|---|---|---|
| One core, 10,000 changes/s | Takeover to resumption | 0.27, 0.44, 0.35, 0.47, 0.49, 0.43 | 0.19, 0.23, 0.13, 0.27, 0.15, 0.15 |
| | Kill to resumption | 0.90, 1.03, 0.91, 1.05, 1.11, 0.95 | 0.64, 0.79, 0.59, 1.15, 0.78, 0.64 |
| A third of a core, 5,000 changes/s | Takeover to resumption | 1.31, 2.61, 1.14, 2.12, 1.44, 2.03 | 0.31, 1.04, 0.56, 0.77, 0.35, 1.02 |
| | Kill to resumption | 2.45, 4.32, 2.14, 3.93, 2.44, 3.35 | 1.12, 2.05, 1.51, 1.58, 1.30, 1.91 |

Throttled, all six cold kills missed 2 s, and one of six with the warm-up. The 1.15 s had a takeover of 0.88 s.

The first measure was the longest gap between acknowledgements. Unthrottled, it showed no clear gain (0.67 to 1.08 s against
0.62 to 1.21 s), because in three cold runs a commit of the previous term was acknowledged before the first new snapshot.

| Cost | Cold | Warmed up |
|---|---|---|
| Time until three nodes have joined (s) | 3.1 to 5.9 | 3.6 to 5.6 |
| CPU time of a node, 6 s later (s) | 2.8 to 5.2 | 5.0 to 7.2 |
| Resident memory then (MiB) | 551 to 561 | 565 to 581 |
| Changes per CPU-second: `peer`, 1 million rows, 100,000/s, 15 s, two cores | 149,000, 149,000, 166,000 | 160,000, 146,000, 180,000 |

The last row checked whether the warm-up's schema misleads the compiler. The difference is within the spread.

## A race in the process fault test

`ProcessFaultTest` failed once with the warm-up. It starts a fifth node and drains the fourth, but never waited for the fifth.
The drain ended on the other three, and the test listed the objects of a node that had just joined and had none. That node's
own warm-up had only just begun, but the others' may have slowed its start. The test now also waits for an object on the new node.

## Open

- The slow machines were not measured again.
- The warm-up does not cover replicated writes (21 of the 51 remaining classes), lookups, scans or column types other than
  integers and strings.
- A takeover in a node's first 4 s, or later on a saturated node, meets an unfinished warm-up.
