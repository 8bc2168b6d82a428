# The last silent cases of recovery, S3, root tokens and Flink

A case is refused if some observable evidence separates it from a correct run. Otherwise docs/guarantees.md states it as a boundary.

| Case | Evidence | Now | Test |
|---|---|---|---|
| Reverted coordinators, emptied nodes, and the last holder missing for 30 s | The emptied nodes lack the cluster's id | No timeout applies | `revertedCoordinatorsWaitForTheLastHolderBesideEmptiedNodes` |
| A read-only copy of the S3 prefix | The put of the probe fails | The node waits | `waitsWithAReadOnlyCopyOfTheStore` |
| A node keeps an old `root-token-ids` | That node's file | `token revoke` stores its record, then fails and names the node | `failsARootRevocationUntilEveryNodeHasDroppedTheId` |
| A mount over a leader | The member file | It is read before each entry and snapshot | `appendsNoEntryInTheDirectoryOfAnotherCluster` |
| Flink's last statement into a table is removed | The checkpoint's metadata | Another sink commits the rows, or fails | `keepsUncommittedRowOfLastStatementIntoTable` |
| `ignore-unclaimed-state` without a path | The job's configuration | The job fails | `refusesToIgnoreStateWithoutCheckpointPath` |

## Options that were not built

| Option | Why not |
|---|---|
| Wait for two missing storage nodes without a timeout | A restart with two stopped nodes is a tolerated fault |
| Refuse an S3 store that lacks a table's head manifest | One deleted manifest would stop every node, and reverted coordinators name expired ones. That table already gets `DATA_UNAVAILABLE` |
| Read a lost cluster's revocations before a root token is accepted | [Three such fixes](root-token-allow-list.md) were deleted: the token is needed while the store is unreadable |
| Refuse all bare snapshot ids in a cluster of format 1 that has dropped any table | The state does not have the name, so every table would be affected for good |
| An operator coordinator that tells a first start of a Flink job from a restore | It still could not read the discarded rows |

## Cost

A restart of most coordinators with one emptied and one dead storage node needs an operator. A node does not start on a full bucket. A leader reads a small file for each entry.
A Flink deployment that sets `ignore-unclaimed-state` for all jobs must remove it.

## Open

Ratis opens files by path after the check, so a write that is in flight during a mount can still reach the new disk.
