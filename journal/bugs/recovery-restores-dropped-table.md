# A returning disk made a recovery undo a drop (WRONG-9)

Independent tests of operations and storage found it. A storage node that returned after a recovery raised `cluster_unrecovered`, and the remedy
brought a dropped table back.

## Cause

"Recovered" meant only that the lost cluster's catalog copies were deleted. Any disk that had missed the deletion undid that.

## Fix

A finished recovery stores a permanent `complete` marker. The status and later recoveries ignore that cluster's copies. A recovery that fails for
some tables had the same defect for the others, once they were dropped and forgotten. It now leaves the lost cluster a catalog of only the failed tables.

## Still open

A recovery by d310476 left no marker. An independent test of upgrades returned a disk from before such a recovery, and the remedy brought a dropped table back.
No fix is possible: that recovery deleted the record of the drop. The disk then looks like one with a table that a partial recovery lacked, and taking a cluster for
recovered because some of its tables are served would lose that table. `staleCatalogOfAClusterThatWasRecoveredWithoutAMarkerChangesNothing` is expected to fail.

## Cost and tests

Two objects of one byte for each recovery. `RecoverySequenceScenarioTest`: `staleCatalogOfARecoveredClusterChangesNothing`,
`secondRecoveryDoesNotRestoreATableThatWasDroppedAfterTheFirst`.
