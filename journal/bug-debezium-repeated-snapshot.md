# A repeated Debezium snapshot reverted later changes

An independent test of the import found this regression of the recorded positions. A snapshot and a transaction that was open during it were imported twice.
The reads were applied again, the transaction was skipped, and the import then stopped.

**Cause.** The snapshot's LSN is above the transaction's, although it precedes it. **Fix.** An applied row of a full snapshot resets the position, so every event
after it is applied. No cost. **Test:** `DebeziumReplayTest.appliesTheTransactionAfterARepeatedSnapshot`.
