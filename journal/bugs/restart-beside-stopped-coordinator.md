# STOP-36: two coordinators of three run and serve nothing, because one has restarted

**State:** OPEN. No fix has been attempted.

**Found by** the review of the known issues of 0.2.0 (K39), and reproduced by independent testing.

**Symptom.** One coordinator is down, and another restarts or has one failed write. The running majority served nothing for the 81 s observed, in 2 of 2 runs.
Service resumes within 5 s of the third's start, or after an operator's override. Five coordinators tolerate it. No data is lost.

**Cause.** The [recovery rule](../../docs/internals/coordinator.md#recovery-rule) takes every restart for a possible old disk, and waits for a majority of the *other* members. Of three members, that is both.

**Fix left to try.** Apply the override after a timeout, followed by the catalog check, which restores what the override loses. The missing member must then discard its log when it returns.
This must not turn the outage into a loss: `DamagedDiskTest.waitsForTheOnlyMemberThatHoldsTheLastCommits` has the same steps with an old disk.

**Test.** `KnownQuorumIssueTest.servesReadsAfterARestartBesideAStoppedMember`, expected to fail. It waits 8 s, so a fix with a longer timeout must extend that.
