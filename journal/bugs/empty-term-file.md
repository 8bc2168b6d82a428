# Full disks during an election stopped the coordinators for good (rest of STOP-5)

A rerun of the STOP-5 reproducer failed, and then 2 of 4 further runs. After three full disks were freed, two members set their intact logs aside, and the group had no quorum.

**Cause.** The leader's log failed first, so both followers began an election. Ratis writes a new term through a stream that renames its file on close, also after
a failed write. That left an empty `raft-meta`, which counted as corruption.

**Fix.** An empty file is rewritten with the highest term of the member's log, snapshot and member file. The member has then forgotten later terms and its vote, exactly
as with an old disk, and the recovery rule makes it abstain. No cost.

**Rejected.** Starting Ratis at term 0 to read its last term would let a single member elect itself below its log's term.

**The same mistake elsewhere.** An independent test of that fix emptied the two other files that Ratis writes so. An empty snapshot digest hid all snapshots, so every member
set its log aside; it is now computed again before each start and snapshot. An empty configuration file brought back former members once the log was purged; it is
now rewritten before each snapshot. Until then a restart replays its entry.

**Tests:** `FailedLogTest.keepsTheLogsOfMembersWhoseTermFilesAreEmpty`, `keepsTheLogsOfMembersWhoseSnapshotDigestsAreEmpty` and `rewritesAnEmptyConfigurationFileBeforeTheLogIsPurged`.
