# K19: deleted rows stay after an incremental or empty Debezium snapshot

**Found by** the work on [event rules](debezium-event-rules.md). **Open.** Rows that the source deleted while it had no replication slot stay, and the import exits with 0.

**Cause.** The snapshot of an empty table has no event, so its input equals that of no snapshot. An incremental snapshot marks neither its first nor its last row, so each prefix of its events
is also the whole input of a snapshot with a filter, or of a smaller table. No rule on change events can tell which keys to delete, or when.

| Option | Result |
|---|---|
| Refuse incremental reads under `--missing-keys delete` | Each of them determines its own row, so this stops right imports, and does nothing for an empty table |
| Read Debezium's notifications, which mark both ends | A second input format, and so a feature. Not built |

**Test.** `DebeziumSnapshotTest.deletesTheKeysThatAnIncrementalSnapshotLacks`, which is expected to fail.
