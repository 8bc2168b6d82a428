# One damaged manifest stops all tables (K17)

Known from the project's own tests. After most coordinators restart, a recent manifest or orphan without an intact copy fails the catalog check for every table.

**Fixed:** it could do so again after the operator had accepted the loss. Accepting now raises the table's orphan floor past every existing object, so no
later check reads it. Test: `RecoverySequenceScenarioTest.acceptedLossOfOneManifestKeepsTheCommitsBeforeIt`.

**Open:** the other tables wait too. Serving them needs a state for a single unconfirmed table in the coordinator, the status and `cluster recover`, which
was not attempted. It takes damage to every copy of one object. Expected failure: `damagedManifestOfOneTableStopsNoOtherTable`.
