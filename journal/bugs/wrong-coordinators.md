# LOSS-25: storage nodes with another cluster's `--coordinators` lost files of both clusters

**Found by** independent testing of 0.2.0. Three storage nodes ran for 20 s with the coordinators of another cluster. Afterwards both clusters had `files_missing`.

**Cause.** A storage node joined any cluster, as a recovery needs. Repair then spread the objects of both clusters over all six nodes, and trimmed the former copies.

**Fix.** `ClusterAdmission` runs before the node registers or gets a view. A disk that is a member of another cluster's placement map joins only if the cluster
has no table, has a table of this disk, or has a storage node of that former cluster. Otherwise the node exits with 2. While a storage node that could be such a witness is down, it waits.

A cluster without tables cannot be told from the successor of lost coordinators. So a node that has served another cluster also trims no copy of a table or catalog that the present cluster lacks, unless it is drained.

| Rejected rule | Why |
|---|---|
| Refuse any cluster that has a placement map of its own | New coordinators with all roles form one before the old storage nodes arrive, which is a documented recovery |
| Compare node ids with the former map | `cluster start` gives every cluster the same ids |
| Move no object of an unknown table | A drain would never end, and copies would not be restored before the recovery |

**Cost.** A storage node with files asks the coordinator once more at its start. A cluster that got tables on wholly new storage nodes before a recovery must drop them first.

**What stays.** After a visit to a cluster without tables, no file is lost, but both clusters can report `cluster_unrecovered`. If that cluster creates tables during the visit, the visitors take copies of them away.
Two clusters that have restored the same backup share a table id, and so admit each other's nodes.

**Tests:** `ForeignClusterTest`. The simulated nodes run the same check, so all recovery scenarios pass through it.
