# A retry hid the report of `cluster recover`

An independent test of recovery gave the lead: after a lost reply, the command reported no table and exited with 0, even if commits or tables were lost.

**Cause.** The client retries every action. `recover_tables` is idempotent, but its reply is not: it omits the tables that are already recovered or given up.

**Fix.** `FoldlakeClient.recoverTables` still retries, so that the recovery finishes. After an attempt with an unknown outcome it throws `COMMIT_UNKNOWN`, with the last report in the message.
Failing only for an empty report was rejected, since the lost attempt can have handled some of the tables.

**Cost.** The lost report is not stored, so the operator needs that of the dry run. The error also follows a lost request that had no effect.

**Test:** `ActionFailoverTest.reportsUnknownOutcomeOfRecoveryThatLostItsReply`.
