# A recovery took a disk's read error for damage

An independent test of the operator's tools ran `cluster recover --allow-missing-nodes` while the only running storage node failed its reads for some
seconds. It dropped a table and ten commits, and exited with 0.

| Cause | Fix | Test |
|---|---|---|
| A node marked a copy as damaged for any `IOException`, and the recovery took the mark for [proof of a loss](recovery-gives-up-intact-objects.md) | Only wrong bytes count as proof. Repair and the status still use both | `FailedDiskTest.readErrorDoesNotShowThatAnObjectIsLost` |
| The script still failed after that fix: the listing failed too, so the running node counted as missing | Only the loss of stopped nodes is accepted | `givesUpNothingWhileRunningNodesFailTheirListings` |
| Damaged catalog copies were left out without a report | They are reported as an error | `reportsADamagedCatalogCopyThatItLeavesOut` |

Cost: with a permanent read error on the last copy, the operator must stop that node to accept the loss.
