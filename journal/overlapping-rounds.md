# Overlapping rounds and pushed publication

## Problem

On 60 machines a round took 218 ms, and the committer was inside one for 90% of the time while the machines were half idle. Each round waited for the
slowest owner, the manifest and the head update of its predecessor. Every gateway then read the whole manifest.

## Structure

`Committer` became `CommitSequencer`, `PreparePipeline` and `SnapshotPublisher`, with sealed outcomes. The two chunk preparers became one. The two early
chunks keep their own classes: under last write the data file does not depend on the base, and treating it as a merge would write a bulk load twice.

| Option | Assessment |
|---|---|
| Every round in flight handles failed and silent owners | Not built. A replaced result of round N would have to be traced through its successors |
| Only the oldest round handles failures. Later ones make speculative calls, which it adopts if their base equals the published one | Chosen. The failure handling is unchanged, and one comparison is the whole safety argument |
| The owner queues the next request itself | Not built. It would save one round trip between two prepares |

## When another round starts

Commit latency in ms of virtual time: 8 simulated owners, 100 commits a second, two or three runs of 30 s for each cell. The 99th percentile rests on
about three groups, so it is noisy. The prepare times are injected: lognormal with σ 0.6, independent for each owner and round.

| Conditions; p50, p90, p99 | No overlap | 2 rounds, after half of the answers | 3 rounds, after half | 3 rounds, at once | 3 rounds, after all |
|---|---|---|---|---|---|
| 25 ms a message | 474, 585, 623 | 433, 522, 556 | 433, 522, 556 | 432, 522, 555 | |
| 60 ms a message | 1098, 1356, 1443 | 975, 1148, 1213 | 975, 1148, 1213 | 1433, 1629, 1700 | |
| Median 80 ms, whatever the group's size | 350, 520, 711 | 337, 489, 827 | 339, 498, 900 | 336, 490, 903 | |
| The same, also on the committer's node | 361, 569, 777 | 353, 507, 726 | 345, 510, 804 | | 354, 543, 793 |
| Median 120 ms, whatever the size | 486, 753, 1113 | 491, 742, 1206 | 526, 815, 1698 | 521, 788, 1445 | |
| Median 80 ms, 60% of it in proportion to the size | 471, 817, 1300 | 370, 683, 1620 | 348, 493, 689 | | 525, 1936, 3406 |
| Median 110 ms, 60% in proportion | 1018, 1690, 2133 | 481, 862, 1599 | 486, 795, 1046 | | 937, 2031, 3054 |

Chosen: three rounds, each after half of its predecessor's owners have answered. The last two rows have the cluster's measured share of fixed cost.

- The first version closed a group every 200 ms. When all owners are slow, the groups only queue, and the median was 30% above that without overlap.
- Overlap hurts the tail if a prepare's time does not depend on its size: a late owner then works through three rounds instead of one larger one.
- Rounds under 200 ms never overlap, so `rehearsal` and `host` gain nothing from it. It has not been measured on separate machines.

## A lost commit

An independent test on real processes lost 10 of 24 acknowledged commits with the first version. Buckets can move while a group closes. A speculative
request then had the owner's former buckets as its base, and the commits of its new, fewer buckets. If the buckets moved back in time, the base matched
and the call was adopted. The model and 120 random seeds had not found it. A request's buckets now follow from its base alone, and
`appliesEveryCommitIfBucketsMoveAwayAndBackDuringRound` loses 9 of 40 commits without that.

## Removed guards

| Removed | Caught by |
|---|---|
| The comparison of the base | `discardsCallThatBuildsOnResultThatWasNotChosen` |
| Discarding successors | `publishesNoSuccessorInPlaceOfRefusedRound`. The test with the orphan floor missed it, since the floor refuses the successors too |
| Counting runs in flight | `countsRoundsInFlightAgainstMaxSortedRuns` |
| Draining for an alteration; for a restore | `startsNoRoundWhileAlterationIsInFlight`; `checksBaseOfRestoreOnlyAfterRoundsInFlight` |
| Draining for a takeover | Nothing: `CommitGroup` fences too. The drain keeps a busy former instance from starving the takeover |
| The writers' sequences in flight | `answersRepetitionOfCommitInFlightOnlyAfterItsPublication` and three more |
| No refusal of a commit in flight | `keepsCommitInFlightWhoseGatewayIsSuspected` |
| Hiding a speculative base from scans | `BucketStateCacheTest` |
| The definition's id in a push | `streamsWithoutManifestsUntilDefinitionChanges` |

## Pushed publication

A poll's answer carries the changelog references, time and definition id of up to four snapshots, encoded once. Pushing the manifest itself would send
about 3 MB a snapshot from the committer to 60 nodes. Before the change, manifest loads were 1.5% of the CPU of `rehearsal`, and 14.5 of a snapshot's 414 calls.
Notices of finished merges were another 9.6; an owner now omits them while groups keep arriving. Lookups and scans still load the manifest, and bucket
versions still travel in a call of their own.
