# A planned stop

## Problem

`SIGTERM` was a crash. Commits waited for an election and for the suspicion timeout, buckets moved to cold owners, and commits in flight got `COMMIT_UNKNOWN`.

## Design

| Part | Choice | Rejected |
|---|---|---|
| Announcement | A flag in the heartbeat. Each node marks a stopping one as draining in its own view, so owners, committers and writers move by the rules of a drain | The stored drain flag, which moves all copies and outlives the restart |
| Leadership | Ratis's transfer. The successor's requests for votes pass the recovery gates as in any election, so the earlier reason for disabling it did not hold | Stepping down, which waits for an election timeout |
| Committer | It ends its rounds and makes the table idle and due | A successor that raises the term at once, as in the former drain. That discards a round, and leaves its commits unknown |
| Late submissions | A closed session says how many commits it took, so the gateway refuses the others | The simulation showed `COMMIT_UNKNOWN` for a commit that crossed the closing answer |
| Gateway | It refuses new commits, and waits for the outcomes of the others | |

A request that arrives as the process exits still gets no answer. Streams, scans and queries are not moved; clients resume them as after a crash.

## Measurements

`PlannedStopScenarioTest` asserts a longest commit gap under 500 ms in a simulated rolling restart and drain.

One run of `bench --profile host --nodes 4 --memory 1g --rows 500000 --rate 2000 --readers 1 --lookup-rate 0 --duration 150 --faults stop_committer,kill_committer,stop_leader,kill_leader`,
on four cores of a machine with a load average above 100, before standbys. The longest commit gap without a fault was 266 ms.

| Node | `SIGKILL` | `SIGTERM` |
|---|---|---|
| Coordinator leader | 686 ms | 439 ms |
| Committer and owner | 1,898 ms | 1,158 ms |

The committer misses the target of 500 ms. By its log, the new term began within 0.4 s of the signal, but then gave all buckets to one owner: a term starts with an
owner count of 1, and buckets under 1 MiB move without a preload. Keeping the adopted owners' count was not tried.

## A change of committer

The target is met only where every node already owns buckets, and there in half of the runs. All runs had four nodes on four cores of a busy machine.

| Longest commit gap | Runs |
|---|---|
| The command above, which has two owners | 1,104, 711 ms |
| A new term keeps the adopted owners' count | 1,127 ms |
| Also small buckets that must move are preloaded first (ed4f0070, not merged) | 814 ms |
| Four owners, by `-Dfoldlake.bytesPerOwner=8000000 --rate 15000 --buckets 40`, with the kept count; the committer is not the leader | 332, 348, 468 ms |
| The same; it is also the leader | 509, 544, 563 ms |

The guess that the lost owner count caused the gap was wrong. The new term starts 100 to 300 ms after the old one ends. The rest is the first apply of a node that has owned no bucket:
411 ms, and 278 ms after a preload, against 4 ms. It falls over five rounds, so it is probably code that is not compiled yet. Applying commits there beforehand was not tried.

The count is kept anyway, since a busy small table otherwise returns to one owner. On 60 machines the old committer [became a cold owner](dunmore-runs.md), because only the current one
owned no bucket. Now its successor owns none either, and the two are each other's spare. That rule has unit tests and no measurement.
