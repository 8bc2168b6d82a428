# One damaged manifest stops all tables (K17)

Known from the project's own tests. After most coordinators restart, a recent manifest or orphan without an intact copy fails the catalog check for every table.

It could do so again after the operator had accepted the loss. Accepting now raises the table's orphan floor past every existing object, so no
later check reads it. Test: `RecoverySequenceScenarioTest.acceptedLossOfOneManifestKeepsTheCommitsBeforeIt`.

The other tables waited too, because the check had only one result. It now marks that table as unconfirmed, in the table's own state, so the mark is in
every catalog copy and outlasts a restart, a further revert and the damaged copies themselves. Only `cluster recover --allow-missing-nodes` removes it.
Tests: `damagedManifestOfOneTableStopsNoOtherTable` and `tableWithADamagedManifestIsRefusedUntilTheLossIsAccepted`.

The mark needs a listing in which every storage node has answered and all copies are damaged. While a node is missing, the whole check waits for it,
and ends without an operator if it has an intact copy (`returningNodeWithTheOnlyIntactManifestNeedsNoOperator`).

Designs that were dropped:

- Marking the table after any failed read. A checker that is cut off for a moment would stop a healthy table until an operator acts.
- Resuming a marked table by itself. Once tables are served the placement map changes, so the evidence can vanish. And the cluster time would have been
  restored without that manifest's timestamp.
- Refusing in the leader's reply. A node takes `TEMPORARILY_REFUSED` for a lost leader, which would disturb the other tables.

Cost: one field and one command in version 4 of the coordinator's formats. Two tests of a pending check now also stop a node, since
damage alone no longer holds the check.
