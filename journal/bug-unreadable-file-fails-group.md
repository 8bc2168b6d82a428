# K18 (open): an unreadable file fails a whole commit group

**Found by** the simulation. Commits that do not need the file get `TEMPORARILY_REFUSED` too, and are retried by the clients.

**Cause.** An owner prepares all commits of a group in one search, and its error names no commit.

No fix was built. Bisecting the group repeats reads that can each wait for 10 s. Isolating the retries gives every writer a round of its own
after any short outage. A fix needs the search to report the keys that needed the file.

**Test**, expected to fail: `CommitDelayScenarioTest.publishesACommitWhoseGroupHasOneThatNeedsAnUnreadableFile`.
