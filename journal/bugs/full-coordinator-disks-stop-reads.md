# STOP-35: full coordinator disks stop reads at the next election

**State:** OPEN. No fix has been attempted.

**Found by** the review of the known issues of 0.2.0 (K38), and reproduced by independent testing.

**Symptom.** Another program fills the disks of two coordinators of three, and the leader pauses for 2 s. Every lookup then failed for the 40 s observed, in 2 of 2 runs; with either fault alone, none of 40 did.
`no_quorum` replaces `disk_full` in the status, and its remedy does not mention space. Service resumes within 1 s of free space. No data is lost.

**Cause** (from reading). Ratis needs new blocks for an election: it replaces the term file by a temporary one, and each term starts a segment. Without a leader no read is confirmed.

**Fix left to try.** Keep a reserve file in `coordinator/` and release it at the first `ENOSPC`, as `identity.reserve` does. Overwrite the term and the vote in two preallocated slots.
The other program can take the released blocks first, so a preallocated segment is the safer form.

**Test.** `KnownQuorumIssueTest.servesReadsAfterAnElectionOnFullDisks`, expected to fail. It refuses a sync once a member's files take more blocks than before.
