# A removed node stayed in the placement map

An independent test of the operator's tools replaced one of two hosts with a host of another name, and removed the dead nodes. With four live storage
nodes, every object stayed under-replicated for good. Commit d310476 did the same.

**Cause.** The planner kept every leaving member whose failure domain the replica count needed, also a removed one. The dead host became the third domain.

**Fix.** Only a registered storage node stays for its domain, so a node that restarts without the `storage` role leaves too. A draining or suspected node
stays as before. A removed node remains only while the map would have fewer nodes than replicas, and is the last choice for that.

**Cost.** After the last node of a needed domain is removed, repair copies its objects within the other domains, which need the space. A replacement
that joins later causes a second move.

**Test:** `PlacementPlannerTest.dropsRemovedNodesOfANeededFailureDomain` and the two that follow it.
