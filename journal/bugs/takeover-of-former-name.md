# A takeover of a former name was published after a swap (rest of WRONG-18)

An independent test saw `resume_writer` succeed in a table that had left the name.

**Cause.** Takeovers and writer imports did not pass their table name to the committer. **Fix.** They do, as commits do.

**Test:** `CommitOriginScenarioTest.publishesNoTakeoverOfAFormerName`.
