# A new Debezium transaction after a new snapshot was skipped without an error

An independent test with Debezium 3.7.1 found this regression of the fix of [repeated snapshots](debezium-repeated-snapshot.md). A transaction that was open during a restart committed
just after the snapshot's LSN. If the input ended there, or the transaction had over 10,000 events, its delete was lost with exit code 0.

**Cause.** Every skipped event directly after a new snapshot counted as confirmed. An event of unknown order can be new, and a read removes no row.

**Fix.** Events of unknown order, truncates and deletes of keys without a remembered read are compared with the table, and a difference stops the import.

**Cost.** A redelivered delete stops the import if its key's read is no longer remembered and no skipped event inserts the key again.

**Still open.** That transaction is reported but not applied, although d310476 applies it. It cannot be told from a redelivered one, whose key changes would destroy values, so applying it was not attempted.

**Tests.** In `DebeziumReplayTest`, `refusesToSkipAnEventOfUnknownOrderAfterANewSnapshot` and `refusesToSkipALateRemovalAfterANewSnapshot` failed before the fix.
`appliesANewDeleteOfUnknownOrderAfterANewSnapshot` is expected to fail.
