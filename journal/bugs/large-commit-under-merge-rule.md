# K30, OTHER-5: a large commit under a merge rule stopped the table's other commits

**Found by** the measurements in [merge-rules.md](../merge-rules.md).

**Cause.** Only under last write are a commit's new rows independent of the stored ones, so only then was it prepared in the background. Under
other rules it was one round, also for a restore.

**Fix.** `MergedEarlyChunk` stores the incoming rows, at most two for each key, in files that no snapshot names. Each round merges the stale keys again into a further run,
whose positions are those of a later snapshot. A key that the commit no longer changes gets a copy of its stored row or tombstone, since a search takes the newest run's row.
A key is also stale if its tombstone's slice was removed: a restore and a merge can erase its version without adding a slice that has the key. No format changes.

| Rejected, without being built | Why |
|---|---|
| Prepare each chunk with a stale key again | Evenly spread writes touch every chunk |
| Fetch the stale keys from the gateway | It reads all spill files in the last round |

**Cost.** The rows are written twice. A snapshot can add several runs to a bucket, within `max_sorted_runs`. A merge rule can refuse the commit against any head during its preparation.

**Still open.** A bucket with room for only one run makes the round merge the whole chunk again for one stale key, also the last round, for which the
commits to all buckets wait. `CommitDelayScenarioTest.publishesASmallCommitWhileALargeOneMergesAStaleKeyWithOneFreeRun` is expected to fail: that round writes a
data file of 19 KB. In the same scenario with two free runs it writes 2 KB, and the test passes.

**A review of the fix** found no wrong row or before-image within one build, and two other defects:

| Defect | Fix | Test |
|---|---|---|
| Each alteration restarted the preparation, so one a second kept a large commit from ever being published. Last write had this defect before | After two restarts, alterations wait for the commit, with `BACKPRESSURE` after 5 s | `publishesLargeCommitDuringContinualAlterations` |
| By reading: an owner of an earlier build with the same protocol version would apply such a round as last write | The rounds have their own method, which that owner refuses | `sendsMergedRoundsByAMethodThatEarlierOwnersLack` |

**Tests.** `CommitDelayScenarioTest.publishesASmallCommitBesideALargeOneUnderAMergeRule` and `refusesARestoreThatDelaysAWriterTooLongUnderAMergeRule`,
`TableEnginePropertyTest.matchesMergeModelWithEarlyCommits`, and the cases of a large commit or restore in `MergeRuleScenarioTest`.
