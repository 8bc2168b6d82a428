# A repeated Debezium snapshot reverted later changes

An independent test of the import found this regression of the recorded positions. A snapshot and a transaction that was open during it were imported twice.
The reads were applied again, the transaction was skipped, and the import then stopped.

**Cause.** The snapshot's LSN is above the transaction's, although it precedes it.

**Failed attempt.** Every applied row of a full snapshot reset the position. A second independent test showed that earlier events then counted as new. A replay from inside
the snapshot repeated a key change and overwrote the moved TOAST value with exit code 0. A replay of events before a final snapshot stopped.

**Fix.** The position keeps the last streamed event, and also records the snapshot's LSN and whether a new event has followed it. The rows of such a snapshot are repeated events.
Events that are redelivered directly after a new snapshot are skipped without a comparison, since its rows are later, with [exceptions](debezium-skip-after-snapshot.md). No cost.

**Tests.** In `DebeziumReplayTest`: `appliesTheTransactionAfterARepeatedSnapshot`, `repeatsASnapshotWhoseOpenTransactionChangesAKey` and `repeatsEventsBeforeAFinalSnapshot`.
The last two failed with the reset.
