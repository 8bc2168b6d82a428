# STOP-13: one table's long round left another's commits without a reply

**Found by** an independent stress test: no reply for 16 to 24 s.

**Cause.** A round holds a node-wide permit for its metadata, and a committer examined its timeouts only after it had got that permit.

**Fix.** While it waits, the supervisor's review applies the backpressure timeout, so commits get `BACKPRESSURE` after 5 to 6 s. Releasing the
permit during the prepare would break the memory bound, and a timed acquisition would lose its position in the fair queue.

**Cost.** None measured. The two tables still take turns.

**Test.** `CommitDelayScenarioTest.refusesACommitThatTheRoundOfAnotherTableDelays`.
