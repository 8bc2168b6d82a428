# Failed Raft snapshots left temporary files

An independent test of disk faults gave the lead: each failed snapshot left a `snapshot.TERM_INDEX.tmp`, which no restart deleted.

**Cause.** `MemberDirectory.writeAtomically` derives the temporary name from the target. Its other callers reuse their names, but each snapshot has a new one.

**Fix.** `RatisStateMachine.takeSnapshot` first deletes such files. Deleting the file in the failure's handler was rejected, since it misses a crash.

**Cost.** One listing for each snapshot. The file of the latest failure stays until the next snapshot.

**Test:** `FailedLogTest.deletesTheTemporaryFileOfAFailedSnapshot`.
