# STOP-7: partial partitions stopped a table or the cluster

## Symptom

An independent test of client histories used dedicated coordinators. A committer that lost only its links to the other data nodes stopped
its table, and a leader that lost only its links to the data nodes stopped the cluster.

## Cause

The only evidence of a node's health was its heartbeats to the leader, and the only evidence of the leader's was the other coordinators'
heartbeats.

## Fix

Storage nodes probe four others twice a second, and other workers report when they reach few of them. Each node reports those that do not answer while most do, and the leader suspects
one that most of its probers report.
While most data nodes are suspected, each coordinator probes them. If they answer that they have lost the leader, the leader steps down.

## Alternatives and cost

A committer that resigns after failed puts would be chosen again, since the choice follows the suspicions. A leader that steps down whenever
most data nodes are silent would do so for ever while they are stopped. The cost is 8 small calls a second for each node. In a first version each node judged itself, which missed a [starved node](starved-node.md).
In a second all data nodes judged each other. An independent test then got both healthy workers suspected by three idle gateways, and found that
two of three storage nodes were too few to report a committer. `suspectsAWorkerThatIsCutFromStorageButNotOneThatIsCutFromGateways` covers both.

## Test

`CoordinatorServiceTest.suspectsANodeThatReachesOnlyTheCoordinators` and `leaderThatOnlyCoordinatorsReachStepsDown`.
