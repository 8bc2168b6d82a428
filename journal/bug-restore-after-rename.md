# A restore of a former name was published after a swap (rest of WRONG-18)

An independent test of the core swapped two names while a restore took its difference. The restore then succeeded in the renamed table, and deleted a row that
had been committed to the new name.

**Cause.** Only commit streams passed their table name to the committer. **Fix.** A restore does too. Alterations and takeovers still do not: they carry no
rows, so they undo nothing that was committed to the new name. No cost.

**Test:** `CommitOriginScenarioTest.publishesNoRestoreOfAFormerName`.
