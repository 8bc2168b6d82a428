# The black-box fault test and what it found

## The problem

The simulation has no Flight endpoint, client library, Raft or sockets, and it was written with the server. The
guarantees also needed a check that sees only what clients see, on real processes and machines, for half an hour at a time.

## The record

| Option | Result |
|---|---|
| Record every row sent and received | Not built. One 19-minute run delivered 98 million changes to its readers, which is gigabytes |
| Check online against a model | Not built. The position of an unanswered commit is known only once the changelog shows it, and reads race with that |
| Derive rows from the commit id, record digests, replay offline | Chosen. That run has about 280,000 events |

A sum of row hashes does not see order, so a change's hash includes its ordinal among its key's changes and, for `+U`,
the key of the row before it. Sums also add up across bucket splits, so the checker need not know the bucket function.
The cost is that a violation names a snapshot, not a row. Each commit upserts a marker key, which places unanswered commits.

## Defects

No run lost, repeated or misread a row. All five defects were around the data path.

1. **A consumer's position moved backwards.** After a partition, a reader that had saved 10049 read back 9928. The client
   had given up on a cut-off gateway and retried elsewhere, and that gateway delivered the old `set_consumer` when it was
   reconnected. The coordinator's deduplication could not help, since the two attempts came from different gateways. The
   reverse order, a late advance after a rewind, would have released changes that the consumer needed.

   | Option | Verdict |
   |---|---|
   | Positions only advance | Breaks rewinding |
   | Client id and sequence | Misses a late request of a process that has exited |
   | Expect the previous snapshot id | A rewind to the same id lets the late request through |
   | Expect a version | Chosen. The client caches it, so a save is still one call |

   Reading the other actions for the same pattern found two more, which no run had hit. A late `delete_tag` could delete a
   tag that had been created again, and a late `restore_table` could revert later commits. The first now names the tag's
   snapshot, and the second is a writer's commit with a fixed base. Test: `JavaClientTest`.

2. **One clock jump stopped expiry.** The committer's clock was set an hour ahead for 6 s. That expired everything but
   the head, and put the jump into the snapshot timestamps, which never decrease. Fifteen minutes later, with 10 s of
   retention, the earliest snapshot was still 4784 of 21567. A jump of more than `consumer_max_lag` would have expired
   every consumer. The checker did not report this, as it has no rule on how long retention lasts; it showed in the code
   and in `describe_table`. Anchoring the wall clock to the monotonic one at start-up would have missed a node that boots
   with a wrong clock, and lagged after a suspend. Retention now uses the median of the nodes' clocks. Test: `RetentionScenarioTest`.

3. **The client stayed on a dead gateway for 5 s.** After a pause and after an isolation, readers were 4.1 to 4.4 s late,
   and scans and lookups with them. The first guesses were a 5 s coordinator timeout and a blocked manifest load on a
   healthy gateway; the logs showed neither. The failure detector took any received message as a sign of life, and the
   lagging reader kept receiving messages from the client's own 4 MiB buffer. Only awaited messages count now. Test:
   `ReadFailoverTest`, which without the fix stayed on the gateway for 25 s.

4. **Readers left an isolated gateway after 2.1 to 2.2 s**, just past the visibility bound. A gateway now reports isolation
   1 s after its last heartbeat reply instead of 1.5 s.

5. **Adding a node stalled commits for 5.5 s.** The new node ranked first for the table, and was given every bucket
   before it had finished starting, with no local copy of any file. A worker that joins is now excluded for 10 s, like one
   that failed. Test: `CommitScenarioTest`, which fails without it. The stall was not measured again on machines.

## Open after the first check

- **Crashes cost up to 4.1 s, not 2.** In the logs a successor committer runs 0.5 to 0.95 s after the kill, and a
  replacement owner is chosen after 0.04 s. The rest is its first snapshot. On this project's 32-core machine the same
  kills cost 0.5 to 1.2 s in all, so the cause is probably class loading and interpretation on two slow cores, plus cold
  caches; that was not profiled. A warm-up of the write path at start-up, or an ahead-of-time cache, is the thing to try.
- **One partial partition stalled commits for its whole 6 s.** No node was suspected and nothing was logged, which fits an
  owner that cannot fetch from a gateway: it was excluded only after three timeouts of 2 s. Excluding it after one would
  also move buckets whenever a gateway is overloaded. The owner now pings a gateway whose fetch is late, gives up when
  the ping gets no answer in 0.9 s, and is excluded the second time. A simulated scenario resumes in under 3 s.

## Runs

| Run | Faults | Result |
|---|---|---|
| Before the fixes, 5 and 3 coordinators | 89 | Three readers hit defect 1; defects 2 to 4 |
| Power loss, slow disks, lossy network; before fixes 3 and 4 | 12 | No violation |
| Kills, pauses, disks, clocks | 89 | No violation; 708 and 2,094 objects with exactly 3 copies |
| Partitions, power loss of all, 2 machines destroyed; also add, drain and replace | 32 | No violation; 762 objects with exactly 3 copies; defect 5 |
| 3 nodes: kills, pauses, disks, clocks | 33 | No violation |
| More kills, pauses, disks, clocks and power losses, on all three clusters | 38 | No violation |
| Commit 1b3a62e, after the speed work: all kinds of process, disk and clock faults, partitions, power loss of all | 66 | No violation; 918 and 418 objects with exactly 3 copies |

The 30-minute consumer ran on the code before the fixes, and fix 5 came before the last run only.

The last run had two clusters of 6 nodes with 5 coordinators, at 20,000 and 10,000 changes a second, and 33 faults each.
The workload's commits are far below the size of a large one, so `-Dfoldlake.largeCommitBytes` was 65,536 and 20,000,
which gave 282 last rounds of large commits. It checked 61,267 acknowledged commits, 14,822 snapshots, 1,834 scans and 28,518 lookups.
Its 10 plain kills stopped all commits for at most 1.3 s, and one writer for 2.2 s. Its 4 partial partitions cost at most
1.4 s, but it is not known whether any of them separated an owner from a gateway. A paused committer cost 2.7 s once.

Another 40 scheduled faults never happened, because a power loss had killed the waiting script. Their outages of 0.15 s
gave it away, and they are not counted.

Backpressure needed three attempts to reach twice the sustainable rate. Debt is counted in runs, one a snapshot, so delayed
commits simply share larger snapshots: with a compaction delay of 12 s the table still took about 75% of 30,000 and of
50,000 changes a second. With 22 s it took 48% of 30,000.

## Second check: security, merge rules, alterations, restores

The figures are in docs/guarantees.md. Runs A, B and C used commits e1a9eab, 9fbee90 and 2881117, on one cluster that kept its data.

### What the checker missed

| Gap | Now |
|---|---|
| An added column could be null in any row, so losing all its values passed | The commit id has the number of the column that it wrote, so each row's null is decided |
| Nothing tied a scan's columns to the alterations | `WRONG_SCHEMA`. It is skipped if an alteration has an unknown outcome, which no run had |
| Source positions, tags, restores and tokens were not exercised | Each has a client and a rule. Six more planted defects |
| The table had one owner, usually the committer, so no partition could separate an owner from a gateway | `-Dfoldlake.bytesPerOwner` |

The Java client's `restoreTable` hides its base and writer id, so an unknown outcome could not be replayed. The test sends the action itself, with
both snapshots tagged, until it has a reply. Until then `check --incomplete` reports the restore as thousands of violations; that happened
once, and the complete history had none. Not covered: `resume_writer` fencing (only through the examples), SQL and Iceberg reads.

### Defects

6. **A partial partition stalled a table for its whole 7 s, again with nothing logged.** Two nodes were both owner and gateway, and a stock writer
   on each was refused in turn, every 1.1 s. Each owner's prepare succeeded in the other's round, which reset its failure count. With one more writer
   on a healthy gateway, the simulated scenario never recovered in 90 s. Two failures within 10 s now exclude the owner. Excluding both owners at
   the table's second failure would be a round faster, but a paused gateway would then move the buckets of two healthy owners. With alternating
   failures the stall should still be about 4.5 s; that was not measured.
7. **A restore under the version rule was quadratic in the run count.** It looked up each run's tombstones separately, in every run. For 50,000 keys most
   attempts passed the test's 10 s timeout: 9 restores finished against 43 and 48 under other rules. With the keys joined, 12 against 14 to 18.
8. **An empty `identity.properties` kept a node down.** The test had copied an old disk without a sync, and a power loss truncated all 501 files. The node
   repairs the others by itself. It now treats the empty file as missing.

### The lost objects

After run B one node's under-replicated count stayed at 218. The first guess was damaged orphans, since no committer had lasted the two rounds that orphan
collection needs. `verify` then found a live one. Checksums of every file on every node showed 109 objects with a single, corrupted copy, and all of them in one
replica group. That group's first disk was emptied, 94 s later its second was reverted, and 86 s later every file of its third was corrupted; the second
and third were then damaged again. Most of the 109 were written between the second disk's copy and the first one's deletion.

So the first disk had not been refilled after 3 minutes, and for some objects after almost 6. It had about 20,000 small objects to fetch, with 4 tasks, on saturated cores of which
the host took up to 42%. The count was not sampled during that time, so slow repair is an inference. As a control, an emptied node of the idle cluster fetched
46,705 of 68,347 objects in 97 s, and `cluster status` followed it from 68,528 down. The schedule should have waited for that count, as `ProcessFaultTest` does.
The checked tables lost nothing that was read, because their retention is 10 s: the black-box test is weak on old files, and a long-lived table with `verify` is needed beside it.

### Open

- Repair fetches one object at a time in each task, and does not prefer objects with one copy left. It now has 16 tasks instead of 4, which is meant for networks with
  round trips of milliseconds and was not measured on one. On loopback, on a busy machine, 20,000 objects took 19.1 s twice with 4 tasks, and 13.8 and 19.3 s with 16: no clear gain.
- A recently restarted node can be chosen as committer and owner. The three longest outages of run A had such a successor, and its warm-up took up to 15 s under load. This was not profiled.
- Power loss of all costs 16 to 29 s, against 12.6 s before. TLS, the warm-up and several tables instead of one were not separated.
- A repeated restore computes the whole difference before it finds that it is a duplicate, and continues after its caller has gone.

### Changes to the existing fault tests since c979491

No limit, timeout or assertion was relaxed for the faults that were already tested. Half of the simulation's seeds now have another merge rule, so last write gets half as many.
About a tenth of the seeds now lose all coordinators, and only those relax three checks: the recovered head may hold a refused commit, a tag of the last 13 to 16 s may be lost
(of any age, until this review; the documented bound is 10 s), and the files of dropped tables are not checked at all (the documented exception is the last second).
