# A recovery shifted snapshot times (WRONG-8)

Independent tests of operations and storage found it. After a repeated recovery, or one into a cluster with a table, all times moved by the lost
cluster's past downtime, and history expired early.

## Cause

The clock steps came from the most recent lost cluster, which could be an empty one. And a cluster with a table ignored them, without an error.

## Fix

The steps come from the cluster of the recovered tables. All tables of a cluster share one time, so a new cluster now continues the lost time before it
creates its first table. If the lost files were out of reach then, the recovery refuses and names the shift and the remedy.

| Rejected | Reason |
|---|---|
| Append the new steps to the old ones | The times are right, but every age grows by the past downtime, so history still expires early |
| An offset for each table | Every stored timestamp, in manifests, indexes and writer states, would need the conversion |

## Cost and test

The first table of a cluster takes one listing more, and beside an unrecovered cluster as long as a dry run.
`RecoverySequenceScenarioTest.recoveryKeepsSnapshotTimes`.
