# A starved leader kept its term and its tables

## Symptom

A change of the random stream made `SlowNodeScenarioTest.replacesStarvedCoordinatorLeader` starve a node that was also the committer.
Goodput stayed at 0.

## Cause

The node still answered heartbeats within their growing timeouts, and measured its own silence in its own slow ticks. Its late heartbeats
alone also made the cluster count as saturated.

## Fix

The probes of [partial partitions](partial-partitions.md) also count an answer as missing if it takes over 300 ms while most take under
100 ms. The node is then suspected, and steps down if it leads.

## Alternatives and cost

A node returns only after three prompt answers, so that it does not flap once it has shed its load. When all nodes are slow, none is
reported.

## Test

`SlowNodeScenarioTest.movesAllWorkFromAStarvedNode`, for each combination of leader and committer. It also passed with seeds 1 to 8.
With seed 1 it passes without the fix too. The regression test is `keepsSuspectingAStarvedNodeThatSendsHeartbeats`. If late answers count as prompt,
a node that is 2,300 to 2,700 times slower is suspected only until its heartbeat timeout has grown. With the fix it stays suspected.
At 6,000 times and more, a suspicion is still lifted for about one second in seven.
