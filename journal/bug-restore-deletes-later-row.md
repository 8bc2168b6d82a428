# A restore with a base deleted a later row

**Found by** an independent test of the operator's tools. Under a version column, an absent key was deleted between the target and the base, and
inserted after the base. The restore deleted that row, although the key had no change in the range.

**Cause.** A tombstone's version was restored by an unconditional delete.

**Fix.** The restore sends such a delete twice, and under `WriteMode.RESTORE` the owner ignores a repeated delete of a key that has a row. A staged
row has no field for a flag. Checking the head on the gateway would race with writers, and skipping these keys would leave a delete's version in force.

**Cost.** Those keys count twice towards the size of the commit.

**Test.** `MergeRuleScenarioTest.restoresADeleteVersionWithoutDeletingARowThatFollowsTheBase`.
