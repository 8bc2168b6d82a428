# The black-box model expected a restore to delete a later row

**Found by** CI, in one run of `ProcessFaultTest.keepsEveryMergeRuleWhileNodeIsKilled`. Under `version`, a snapshot had two changes fewer than the model, and two rows more.

**Cause.** A key had a row in neither the target nor the base of a restore, had different delete versions in them, and was inserted after the base.
A restore reverts only the keys that changed between the two snapshots, so that row stays. `TableModel` deleted it, as the product did before
[its fix](restore-deletes-later-row.md), which did not update the model. The workload takes the base just before the restore, so few keys qualify.

**Evidence.** The history of that run was not kept. With 1,500 keys instead of 10,000, two of two runs failed, each first at a restore's snapshot.
Their histories had 22 and 41 violations under the old model, and none under the corrected one.

**Fix.** The model keeps such a row. It still allows exactly one outcome, so it now reports the deletion that it used to require.

**Wrong guesses.** Tombstones with a null version, chunked restores, divided rounds and the failover. The mismatch also occurs on one node without faults.

**Test.** `TableModelTest`, a seeded comparison with a node, in the default suite. With the old model it fails at snapshot 13, with ten changes fewer and ten rows more.
