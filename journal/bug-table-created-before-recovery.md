# A table that is created before a recovery accepts the lost table's positions (open)

An independent test of recovery lost the coordinators and created a table of a lost table's name before `cluster recover`. It accepted a bare position of the lost
table. After its drop and the recovery, the lost table accepted the dropped one's.

**Cause**, from reading: `NewClusterGuard.prepareTableCreation` records no lost names, and `ImportTable` ignores the dropped names. No fix has been tried.

**Test:** `MissingNodeRecoveryScenarioTest.refusesALostPositionInATableCreatedBeforeTheRecovery` is expected to fail. It covers the first case.
