# STOP-47: no committer started while all live workers were draining

**Found by** independent testing of 0.2.0. Two of three nodes were draining, which waited for new nodes, and the third crashed. Commits failed with `committer=null`.

**Cause.** The choice of a committer left out draining workers, without a fallback. The choice of owners had one.

**Fix.** A draining worker is chosen if no other is alive, and hands the table over once one is.

**Test:** `PlannedStopScenarioTest.commitsWhileEveryLiveWorkerIsDraining`.
