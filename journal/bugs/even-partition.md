# An even partition of the data nodes stopped a table (rest of STOP-7)

## Symptom

An independent test of partitions (G17, G25) split four data nodes two and two, while all reached a dedicated coordinator.
Nobody was suspected. Requests failed for 6 to 10 s, and in 2 of 7 runs until the test ended.

## Cause

A node [reported others](partial-partitions.md) only while most nodes answered it, and no side had a majority.

## Fix and cost

Each node also reports which probed nodes answer at all. The leader's `PartitionResolver` finds the connected components, keeps one and suspects
the others. The longest gap of the reproducer is 2.9 s. A heartbeat carries up to eight more node ids.

A tie-break on each node would cover two against two, but not three sides or a sample that differs from the whole.
Against flapping, a late answer counts, a chosen side needs two nodes and wins later ties, and a saturated cluster excludes no further side.

A second test found that the leader could keep a side that was one failure domain, or had no gateway, which stopped every table. A side must now be able to commit.

## Dedicated gateways and drained nodes

Dedicated gateways probed no node, so they belonged to no side, and none was chosen. They now probe four workers. They are no vertices of the graph, since a
gateway that reaches both sides does not connect them. A side also counted the failure domain of a drained node, which takes no copy.
An independent test of that fix found that readers stayed for 43 s on a gateway that reached only the excluded side. Such a gateway is now suspected too.

## Commits on the excluded side

A side could publish a commit with two copies before it was excluded. The chosen side could not read the manifest, so the table stopped until the partition ended.
A put that settles for a majority now first probes the nodes without a copy, if they could form a side. While they are live and silent, it waits for the
leader's choice, which deposes a committer of the excluded side.

Waiting for a third copy would stop commits while two of four disks are stalled or full, so the probe involves no disk. The wait ends 5 s after a silence
began, since the leader need not choose: a worker that reaches two of four storage nodes is not suspected. With three storage nodes, no put waits.
With more, commits pause until the suspicion when all but two fail together.

If three or more storage nodes are excluded, all copies of a file can be on them. Its reads then get `DATA_UNAVAILABLE`, as G17 allows, and the commits that need it fail until the partition ends.
The same test saw that with 6 and 5 nodes. On a loaded machine, commits usually resumed after about 2 s, and six times after 3.6 to 5.7 s.

## Test

`CoordinatorServiceTest.suspectsOneSideOfAnEvenPartition` and `choosesASideThatADedicatedGatewayReaches`, `PartitionResolverTest` and `EvenPartitionScenarioTest`.
