# A refused node had rewritten its identity file

An independent test of upgrades started a new node beside those of d310476. It exited with 2, but `identity.properties` had changed, against O15. No harm followed.

**Cause.** Opening the directories wrote their identities, before the version check.

**Fix.** The node locks its directories, checks the versions, and only then writes the identities. No cost.

**Test:** `ClusterLifecycleTest.runsAdjacentProtocolVersionsAndRefusesOthers`.
