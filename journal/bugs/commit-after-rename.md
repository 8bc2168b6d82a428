# WRONG-18, K13: a commit was acknowledged into the old table after a swap

**Found by** an independent check of client histories, in 24 of 60 swaps.

**Cause.** A gateway checked the names of open calls every 250 ms, and nothing else did.

**Fix.** A commit carries the name of its call. The committer compares it with the table's, and the head update is conditional on the rename
count of that comparison. A rename and a commit are thus ordered by the coordinator's log.

**Cost.** The first group after a rename is prepared in vain, and gets `COMMIT_UNKNOWN` because it has a manifest.

**Test.** `CommitOriginScenarioTest.publishesNoCommitToAFormerName`.
