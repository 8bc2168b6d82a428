# A node with another S3 server joined the cluster

**Found by** an independent test of the operator's tools, with two MinIO servers that had the same bucket name.

**Symptom.** A node with the second server's endpoint joined, and commits were acknowledged. After its endpoint was corrected, scans failed with `DATA_UNAVAILABLE`.

**Cause.** The coordinator compared only `s3://BUCKET/PREFIX`.

**Fix.** `StoreIdentityCheck` withholds the store from all other code until a confirmed node has listed a new object of this node. Without such a node, the store must have the
cluster's marker or catalog copy, or the cluster must have no table. [docs/operating/s3.md](../../docs/operating/s3.md#one-store-for-all-nodes) has the rules.

| Rejected design | Reason |
|---|---|
| Compare the endpoint URLs | One server can have several |
| Require only a catalog copy of the cluster id | A new cluster has none, two new nodes would each write their own, and a copy of the bucket has one |
| Register a store id with the coordinator | It changes the coordinator's stored state, and a copy of the bucket has the same id |
| Require the probe at every start | A node could not start with a full bucket or an unreachable peer |

**Cost.** A start takes up to two listings, a put, a deletion and a listing on each node asked, which is usually one. There is one new call and two new kinds of object. Coordinators with tables
no longer start on an emptied prefix.

**Limit.** If no other worker or gateway answers, a server passes that has a copy of the prefix, or a catalog copy that d310476 wrote there. So does any server while the cluster has no table.

**Tests.** `S3EndpointTest.refusesAnotherServerThanThatOfARunningNode` and `refusesAServerWithoutTheClusterWhenNoOtherNodeRuns`.

## Later: a copy of the prefix

A copy has the cluster's marker, so it passed whenever no peer answered. A node that can store its probe now waits for one registered peer, and ignores replies
with another cluster id or node id. Requiring every live peer was rejected: one node with a broken endpoint would then stop all others after a full restart.
The price is that the last running worker or gateway, once restarted, waits until another starts or the others are removed.
Test: `S3EndpointTest.waitsForAPeerOfItsClusterUntilThatIsRemoved`.
