# LOSS-11: coordinators whose directories vanished counted as complete

## Symptom

An independent test of storage deleted two coordinator directories under running nodes, while the third member was behind. Ten acknowledged
commits were lost, and snapshot ids were issued again.

## Cause

The restart of Ratis inside the process kept the status `COMPLETE` from memory, so the two empty members trusted each other's reports. Their
processes also remained witnesses of the catalog, which skipped the catalog check.

## Fix

A member notices a missing or replaced lock file within 0.5 s, and a missing open segment before each sync. It remembers the last index that
it synced. If the reopened log ends earlier, it becomes `INCOMPLETE` and stops being a witness. Two such members wait, as they do after a
restart.

## Alternatives and cost

Comparing the index also covers an old copy that is put in place under a running node, which reloading the member file would not. The cost
is one `stat` call every 0.5 s.

## Test

`FailedLogTest.membersWhoseDirectoriesVanishWaitAsEmptyOnes` and `leaderWhoseSegmentsVanishCatchesUp`.
