# A restore of a former name was published after a swap (rest of WRONG-18)

An independent test of the core swapped two names while a restore took its difference. The restore then succeeded in the renamed table, and deleted a row that
had been committed to the new name.

**Cause.** Only commit streams passed their table name to the committer. **Fix.** Restores and alterations do too. The first fix left alterations out, since
they carry no rows, and a second test then dropped a column of the renamed table. No cost.

**Test:** `CommitOriginScenarioTest.publishesNoRestoreOrAlterationOfAFormerName`.
