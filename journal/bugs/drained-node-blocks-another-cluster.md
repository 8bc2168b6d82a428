# A drained node blocked the first table of another cluster, with a wrong remedy

An independent test of the operator's tools let a drained and removed node join a new cluster with its directory. `create_table` was refused, and so was the
command that the error advised, with the advice to empty all nodes. Commit d310476 created the table.

**Cause.** The node's last placement map shows a cluster whose storage nodes are all missing.

**Fix.** Both errors name the drained nodes, and advise emptying only those. The refusal stays: the same disks are seen when that cluster has lost its
coordinators, and ignoring the map would then admit its revoked root tokens. The cost is that step when a node is reused.

**Test:** `RecoveryGuardScenarioTest.namesTheDrainedNodesThatHaveServedAnotherCluster`.
