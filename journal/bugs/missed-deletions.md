# STOP-21, STOP-22, OTHER-14: deleted objects that return

| Symptom | Cause | Fix |
|---|---|---|
| After a full restart, a node that had left the map blocked all tables for 20 to 35 s | Listings included the nodes outside the map, and reads did not | A read's second round asks them too |
| A returning node's expired objects were copied to its peers again | Nodes remember 65,536 deletions, and none across a restart | For a copy that no other replica has, repair first asks the table's committer for an orphan collection |
| The status did not clear for 180 s after files of a node were damaged | A damaged copy of an expired object cannot be repaired, and waited for two periodic collections | The same request |
| Orphans stayed under repeated faults | Each term started the interval of 2 minutes again, so shorter terms never collected | The periods follow the cluster time |

The third cause is from reading, and fits the one log that was kept. The original run was not repeated at its size.

| Rejected | Reason |
|---|---|
| More tombstones, or durable ones | They move the limit, and an old disk returns from any time |
| Floors in the storage nodes | A name has an epoch but no snapshot id, and most live objects are below the orphan floor |
| Not copying an object that intact replicas lack | Its second copy can have been on a lost spare |

**Cost.** The last copy of a live object is replicated after one collection, or 15 s, later. A requested collection first writes a catalog copy, because
that stops the cluster if the returning node has changes that the coordinators lack. A leftover that two returning nodes share is still copied.

**Found on the way.** The shifted schedule of a simulation seed added a node to the map before it had recorded the cluster id. After a power loss, the catalog
check took it for an emptied node, and waited for a lost one for good. A node now joins only with that record.

**Tests.** `MissedDeletionScenarioTest`, `RepairTest.readsAListedObjectFromANodeOutsideTheMap`, `PlacementPlannerTest.addsANodeOnlyOnceItHasRecordedTheCluster`.

**On real processes.** The reproducers of STOP-20, STOP-21 and OTHER-14 exit with 0; the last restored 64 objects. With a fault every 26 s, 10,000 changes/s and a retention of a minute,
disk use grew by 321 MB in the first minute and by 109 MB in the next 156 s. STOP-22's schedule, at a tenth of its load, repaired each of nine faults within 79 s, and damaged files in 14 s.
It had no wrong answer, but a delivery of 2.13 s and a commit gap of 5.64 s in partial partitions, on saturated cores. Its disk use grew from 1.2 to 2.1 GB in the last five minutes; what held that space was not examined.
