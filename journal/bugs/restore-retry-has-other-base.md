# The retry of a restore reported another base

An independent test of the commit path dropped a column during a restore. The retry had base 8 and no upserts, where the original had base 7 and 1,500,000.

**Cause.** A retry took the preceding snapshot for the base, but snapshots without rows can lie between. **Fix.** A duplicate returns the summary that the manifest
stores. The first fix read the writer's last commit, which a second test showed to be the wrong one. No cost. **Test:** `RestoreScenarioTest.repeatsTheReplyOfARestoreThatACompactionPreceded`.

That test also repeated requests of d310476 after the upgrade. A restore with a base under a version column, and after a `drop_column` a delete of key 0, got
`SEQUENCE_REUSED`. Their hashes changed with the fixes of WRONG-6 and WRONG-20, and accepting the old hashes would bring WRONG-6 back. Nothing is applied twice, and CHANGELOG.md has the upgrade step.
