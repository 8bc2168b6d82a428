# WRONG-41: a restart published a commit to a table's former name

**Found by** two independent tests of 0.2.0. A commit in flight during `rename_table` got `COMMIT_UNKNOWN`, and the renamed table was read without it.
After a restart of all nodes, or `cluster recover`, the table had it.

**Cause.** The rename count refuses the head update, but the manifest stays. A recovery adopts the last manifest of the table's term, and a manifest does not record that condition.

**Fix.** A rename ends the table's term, and copies the catalog, before it returns (`TableService.finishRename`). A recovery ignores the manifests of earlier terms.

| Rejected option | Why |
|---|---|
| Store the rename count in the manifest | A new format for one rare case |
| Raise the timestamp floor at the rename | A committer that has not heard of the rename writes a manifest with a later time |
| Raise the term in the coordinator's rename command | Logs of earlier releases would replay to other terms |

An independent test showed the same after a rename whose catalog copy had failed, so the term also ends then. A gateway that crashes between the two steps leaves that window until the rename is repeated.

**Cost.** The first commit after a rename waits for a new committer.

**Test:** `CommitOriginScenarioTest.recoversNoCommitThatARenameHasRefused`.
