# STOP-48: the status hid Raft members, so one crash stopped a cluster without a warning

**Found by** independent testing of 0.2.0, in two ways.

| Way | Cause | Fix |
|---|---|---|
| Two of five coordinators restarted without that role, and stayed members | The status gave a member state only to nodes with the role | It counts such a member as down, and reports `coordinator_inactive` and `quorum_at_risk` |
| `cluster remove` kept a dead coordinator's member, since a storage node had its address | Any node at the address counted as its replacement | Only a coordinator does |

Removing the member when its node registers without the role was rejected: a mistyped option would shrink the group silently, and a group of two would keep that node from starting.

**Tests:** `DiagnosisTest.memberWhoseNodeHasLostTheCoordinatorRoleCountsAsDown` and `CoordinatorServiceTest.removesTheMemberOfANodeWhoseAddressAnotherRoleHasTaken`.
