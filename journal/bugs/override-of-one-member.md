# The documented override elected no leader among five coordinators

An independent test of the operator's tools lost four of five coordinators, started empty ones, and overrode one of them, as the documents said. No leader was elected.

**Cause.** An override ends only its own member's wait. The survivor and one empty member are a majority of three, but not of five.

**Fix.** The documents now say to start the survivors first, and to override each empty member. `no_quorum` also refers to that procedure when every
coordinator answers, as the empty ones do. The recovery rule is unchanged, so there is no cost.

**Test:** `DamagedDiskTest.fourEmptyMembersOfFiveRecoverOnceEachIsOverridden` follows the text. On node processes, the text worked with 2 of 3, 3 of 5
and 4 of 5 members lost, with running and with restarted survivors. So did the row for a lost minority, with 1 of 3 and 2 of 5.
