# A restore with a base deleted a later row

**Found by** an independent test of the operator's tools. Under a version column, an absent key was deleted between the target and the base, and
inserted after the base. The restore deleted that row, although the key had no change in the range.

**Cause.** A tombstone's version was restored by an unconditional delete.

**Fix.** The restore sends such a delete twice, and under `WriteMode.RESTORE` the owner ignores a repeated delete of a key that has a row. A staged
row has no field for a flag. Checking the head on the gateway would race with writers, and skipping these keys would leave a delete's version in force.

The gateway reduces a key's repeated rows in two places, and that fix exempted only `SpillFile`. Reading the code for
[the model's error](black-box-model-restore.md) found the other: `SpillMerger` reduces a fetched range of over two chunks, as beside a
very large row. It made plain deletes of the repeated ones, and 10 of 1,000 later rows were lost in the simulation. It now leaves a restore unreduced.

**Cost.** Those keys count twice towards the size of the commit.

**Tests.** `MergeRuleScenarioTest.restoresADeleteVersionWithoutDeletingARowThatFollowsTheBase` and `keepsRowsThatFollowTheBaseBesideALargeRestoredRow`.
