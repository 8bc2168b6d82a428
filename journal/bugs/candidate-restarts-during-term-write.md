# A candidate took its own running write for a failed log

A regression of the fix in [failed-raft-log.md](failed-raft-log.md); no release has it.

**Symptom.** `DamagedDiskTest.followerRejoinsUnderItsAddress` sometimes found no leader on a loaded machine. A
candidate logged `term=N was not stored` and restarted Ratis. A restart is a recovery, which needs reports from both
other members, so with one of them cut off the group stayed without a leader.

**Cause.** The health check compared the term in memory with the stored one under the division's monitor, and assumed
that Ratis changes both under it. In Ratis 3.3.0, `LeaderElection.askForVotes` locks its `ServerInterface` wrapper
instead, so the check could run during the candidate's write.

**Wrong guesses.** The stall detection, and the deferred candidacy after a step-down. Neither was in the logs.

**Fix.** That monitor is not accessible and Ratis reports no failure of the write, so the write gets the deadline of
any other stalled request: one term must stay unstored for 30 samples. Safety does not depend on the delay, since a
restarted member takes its term from the others' reports. `LogHealthTest` covers the rule, not the race itself.

**Evidence.** 56 groups on 12 cores repeated that test's steps for 25 seconds: 20 false failures before, none after.
13 of 110 runs still timed out: 3 from [first-leader-never-rejoins.md](first-leader-never-rejoins.md), and 10 in
one JVM, probably from CPU starvation: the one log that was read showed heartbeats arriving too late.

**Cost.** A failed write of a candidate's term is detected up to 3.5 seconds later. The commit and read paths are
unchanged.
