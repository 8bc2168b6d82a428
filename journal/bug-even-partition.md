# An even partition of the data nodes stopped a table (rest of STOP-7)

## Symptom

An independent test of partitions (G17, G25) split four data nodes two and two, while all reached a dedicated coordinator.
Nobody was suspected. Requests failed for 6 to 10 s, and in 2 of 7 runs until the test ended.

## Cause

A node [reported others](bug-partial-partitions.md) only while most nodes answered it, and no side had a majority.

## Fix and cost

Each node also reports which probed nodes answer at all. The leader's `PartitionResolver` finds the connected components, keeps one and suspects
the others. The longest gap of the reproducer is 2.9 s. A heartbeat carries up to eight more node ids.

A tie-break on each node would cover two against two, but not three sides or a sample that differs from the whole.
Against flapping, a late answer counts, a chosen side needs two nodes and wins later ties, and a saturated cluster excludes no further side.

A second test found that the leader could keep a side that was one failure domain, or had no gateway, which stopped every table. A side must now be able to commit.

## Still open

Dedicated gateways probe no node, so they belong to no side, and none is chosen. A guess could exclude the only side that they reach.

A side can publish a commit with two copies before it is excluded. The chosen side then cannot read the manifest, and the table stops until the
partition ends. With six tables and committers on both sides, that stopped two tables in one of three runs. No fix was attempted. `ReplicatedPut`
would have to wait for a third copy, or for the leader's choice, while a live node answers no probe.

## Test

`CoordinatorServiceTest.suspectsOneSideOfAnEvenPartition` and `PartitionResolverTest`.
