# What the simulation checks, and what it found

The first simulation passed 600 seeds, but a review showed that it could not see several kinds of failure.

| Blind spot | Change |
|---|---|
| The committer, compaction and periodic tasks log unexpected exceptions and continue | A line at level ERROR fails the run |
| Replica counts came from the nodes' own reports | The checker compares the synced bytes on the simulated disks |
| The set of nodes was fixed | Nodes are added, drained and destroyed |
| One table id, one integer key | A second table is dropped and created again; keys are also long strings or composite |
| Writers sent only correct sequences | They also repeat, reuse and skip sequences, with a pipelined successor |
| Progress had 90 s | A new commit must be acknowledged 20 s after the faults. The bound is a guess with slack, not the failover target, which needs real processes |

## Defects in the product

| Found by | Defect | Fix |
|---|---|---|
| Review | `ContentHasher` started a delete's hash at 1 and combined the key by XOR, so `delete(2)` had the hash of `put(3, "")`. A reused sequence was acknowledged as a duplicate | A 64-bit marker. `tellsDeleteFromUpsertOfNeighbouringKey` |
| Review | After an `Error` in the head update, such as exhausted direct memory, the `finally` block refused commits that were published | They get `COMMIT_UNKNOWN`. `reportsLostReplyOfHeadUpdateAsUnknownAndAppliesRetryOnce` |
| Run 1, seeds 19376 and 65270 | A power loss brought back trimmed copies on a drained node that had left the map. If one was damaged and its object deleted, it could be neither offered nor collected, and the node reported it for good | Listings and deletions include drained nodes. `collectsDamagedOrphanThatReappearsOnDrainedNode` |
| Run 3, seed 37980 | **An acknowledged changelog file was lost.** A power loss during a rename left `tmp-171` and an object's name on one file. Disk errors at the next start prevented the deletion of temporary files, and the numbering began at 1 again, so a second object was written into that file and acknowledged. Deleting the first object emptied the file for reuse. The put had two copies, and the other disk was then replaced | Each process numbers from a random start. `keepsCopyThatSharesItsFileWithUndeletedTemporaryName`, which fails without it |
| Run 3, seed 52675 | A copy whose directory sync failed was not reported to the repair task, so a drained node kept it until its next full pass, up to 10 minutes later | It is reported. `reportsCopyWhoseDirectorySyncFailed` |
| Seeds 16 and 22, minutes after the change | Load-bounded placement divided by zero on a restarted node that got a put before its first view | The divisor is at least 1 |

Suspects that were not defects: a duplicated or late poll cannot remove outcomes, because it names the count that the
gateway has; and a stage that is released during a fetch is reported as lost, which discards the whole attempt.

## Known limits

- Retention ran on the committer's wall clock at the time of the review; see [cluster-time.md](cluster-time.md).
- If `writer_retention` becomes alterable, raising it can revive the history of a writer id's earlier use.
- The memory scenario replaces whole rows, at 1/100 of the reported size.

## Runs

All ran one JVM per core on 14 virtual machines of 8 cores.

**Run 1**, commit 47937db: 100,800 seeds, 24 failures, none a wrong answer or a loss. 14 were replayed.

| Replayed | Cause | Fix |
|---|---|---|
| 2 | The damaged orphan above | Product |
| 5 | The simulated disk kept a directory's removal through a power loss but undid that of its files, which no node could then list | A restored file restores its directory |
| 4 | The simulated operator's drain request timed out, and took effect after its cancellation, or the reverse | The operator repeats its last request |
| 2 | Objects of a dropped table stayed after a drain and a power loss. This matches the two disk causes, and was not diagnosed further | As above |
| 1 | Did not repeat. A task had blocked on a monitor, presumably held by one of the JVM's own threads, and a thread outside the loop resumed it | The loop waits for it in real time |

The other 10 were timeouts of the same disk checks in runs with a drain. A code change alters what a seed does, so the
fixes are shown by the directed test and by a second full run, not by the same seeds.

**Run 2**, commit da3e2c2: 100,640 seeds, no failure, about 8.0 million snapshots and 1.2 million faults, in 10 minutes.

**Run 3**, commit 1b3a62e, after the speed work: stopped after about 57,000 seeds for the two failures above. Neither
defect was new, so Run 2 had missed both: one clean run of 100,000 seeds says little about defects this rare. The first showed
only as a consumer that did not advance, and the first guess, a compaction that never ends, was wrong. Tracing the simulated
disk's renames showed the cause. Each seed passes with its fix applied to that commit.

**Run 4**, commit f103845, with the first fix only: 100,400 seeds, of which one failed. In seed 51344 a drained node still held
a copy of a live manifest after 90 s, the symptom of seed 52675. No seed lost data or gave a wrong answer. Seed 51344 passes
on 4c32bde, which has the second fix; the whole range has not been repeated there.

**61 failures in 7,000 seeds on 4c32bde**, on an overloaded machine, none of which replayed: one task in a timed JDK wait, one repair
that never finished, and the last 59 seeds of one JVM. The first guess was static state of the product that leaks between seeds. But
3,000 of those seeds passed on a quieter machine, and their schedules were the same in every JVM. Lowering `MaxDirectMemorySize` to 24 MiB
gave all three symptoms, and a thread dump the cause. Direct buffers of earlier seeds are freed only by a full collection. At their limit a
task waits for the JVM's reference handler, a real thread. The loop never ran such a task again, and a dropped task that was next in line for
the handler's monitor blocked the handler, and so every later seed. The original logs were not kept, so that this was their cause is an
inference from the same symptoms. The loop now collects before a seed that would inherit more than 128 MiB, and reports a waiting task that a real
thread resumes.

Before Run 3, counters showed whether the seeds reach the newest code. 80 seeds made 380 attempts to publish a large commit,
skipped 300 changelog rows and built 228 row files, but only 17 reads used one, presumably because the small cache also
evicted the open file. 40% of the seeds now shrink the caches of rows and pages alone, which gave 447. `SimulationTest`
fails if any of these counts is 0.

A seed costs about 0.4 s of one core once the JIT has finished, which takes the first minutes of a run. The profile is
flat: message encoding and decoding take about 12% and object name parsing 6%. The simulated directory sync now visits
only changed entries; it was 4% of the profile, and its gain was not timed. The new checks lengthen a run, mostly by
waiting for the scrubber.

A scenario runs under one fixed schedule, which any change to server code reshuffles. To see whether they depend on it,
the 25 cases ran under 30 other seeds each. One of 750 failed, in the test: it read changes without reading the head first.

## Charging for resources

Messages, tasks and disk operations were free, so no seed could show overload. Each node now has a processor, two links and a disk.

| Option | Assessment |
|---|---|
| Measure each task's real CPU time or allocation | A seed would not repeat |
| One queue in order of arrival | A heartbeat would wait behind a megabyte, which separate connections and threads prevent |
| Share each resource equally among its jobs, with weights for `nice` | Chosen. Rows are charged by the bytes that move, not by the work on them |

The first goodput check sent the ordinary random commits, and failed 2 of 160 seeds without any fault left. Both had limits so small that nearly every commit was large, and a
table prepares those one at a time. The check now sends one-row commits. Of 300 further seeds, 285 had recovered within 1 s, and the slowest in under 8 s.
The simulation's tests took 211 s of CPU before and 214 s after, with the build, one run each.

The seeds' traffic is too light to saturate a healthy node. Overload is covered by `OverloadScenarioTest` and `SlowNodeScenarioTest`, which also reproduced these:

| Case | Cause | Fix |
|---|---|---|
| `compact` under a steady writer made 25 large merges of 16 buckets | Every plan requested all buckets again, and the first eight took the slots | The committer names the remaining buckets |
| A hot bucket's chunk had 392 KB, with a limit of 64 KiB | Rows in memory counted as spread evenly, with no key to cut at | A gateway samples one key for each 1/32 of a chunk. Exact sizes by bucket would cost every small commit, and give no cut |
