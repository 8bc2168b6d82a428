# WRONG-7: a minority of clocks, or a temporary jump, shifted snapshot times

## Symptom

Independent tests of storage and of client histories restarted a cluster with wrong clocks on 1 of 3 or 2 of 5 nodes, and all new snapshots
got the wrong time. A jump of all clocks by the length of an earlier outage, for 4 s, shifted all snapshots since that outage.

## Cause

The leader stored the median of the first nodes that reported, and the wrong clocks then vetoed the correction. A jump removed any earlier
step of the opposite size for good.

## Fix

An outage that most registered nodes have not confirmed is stored as `UNCONFIRMED_OUTAGE`, and is corrected in place once they agree. So is a jump that only a minority is there to report. A first version
ignored such a jump, and an independent test showed that the time then stayed wrong while half of the nodes were stopped.

The steps are now derived from a list of all observed changes, latest jump first. A jump and its return cancel each other and leave the
outage alone.

## Alternatives and cost

- Waiting for a majority of all nodes would stop a cluster that has its coordinators and two storage nodes.
- Never removing an outage's step would break a start with wrong clocks that are corrected later.

Two cases cannot be decided while they last: wrong clocks on most of the running nodes after a start, and a jump of all clocks that matches
an outage. Both are corrected when they end. The stored steps take about twice the space.

## Test

`LeaderClockTest.correctsAnOutageThatTwoWrongClocksOfFiveMeasured`, `followsAMinorityThatRunsAloneOnlyUntilTheOthersReturn` and
`keepsAnOutageThatATemporaryJumpMatches`.
