# After an accepted loss, no backup could be restored

An independent test of the operator's tools lost three of five disks, and with them the only table. `backup restore` was refused with the advice to run
`cluster recover --allow-missing-nodes`, which had been run.

**Cause.** Two fixes waited for each other. While nodes are missing, a table is given up only once another has its name, and the first table waited for the recovery to end.

**Fix.** The first table waits only until this cluster has begun a recovery of each lost one. That has imported the clock and the revocations. No cost.

**Test:** `MissingNodeRecoveryScenarioTest.createsATableAfterARecoveryThatFoundNone`.

A second test found two effects of such a first table. It accepted the lost table's positions, so a table that is given up now counts as dropped for its name.
And when the missing nodes returned, the snapshots after the last catalog copy silently got later times. The check for such a shift now uses the head's time,
and refuses unless the operator accepts it. `MissingNodeRecoveryScenarioTest.refusesToShiftSnapshotTimesAfterMissingDisksReturn` tests the refusal of a shift of 20 s,
and both remedies that it names. The test fails without the check, and also if the check uses the catalog copy's time.
