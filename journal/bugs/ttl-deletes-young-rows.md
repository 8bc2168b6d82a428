# LOSS-19 and K5: row TTL deleted young rows after a step of the clocks

## Symptom

Independent testing of 0.2.0 lost up to whole tables in four ways: one wrong clock of three at the first start; clocks that were corrected;
a node that reconnected late after an outage of the coordinators; and one that missed `cluster recover`. The last also expired history early.
K5, from the project's own records: most clocks stay ahead for longer than `row_ttl`.

## Cause

- The cutoff was `convertToWallTime(now - ttl)`. Before a backward step, that is the wrong clock's time.
- A new leader took any later cluster time of the last term with entries, also one from before that term's `ImportClock`, and also after it had
  itself stored the outage as a step.
- A forward jump was believed once it was `row_ttl` old.

## Fix

- `ClockSteps.computeAgeCutoffMillis` is the lesser of the old cutoff and the present wall time minus the TTL.
- An inherited time has its state version, and is ignored if the clock changed later. A leader takes none after its first step, which removed
  `isLastStepTooLarge`. An import of the time is followed by an entry, so that no response has the new version with the old time.
- The present wall time omits forward jumps that the running cluster observed, until they are reversed or `cluster confirm-clocks` is run. The
  status shows `clock_jumped`. The downtime after a recovery or a revert was labelled a jump, and is now an outage.

## Alternatives

| Option | Why not |
|---|---|
| Believe a jump after a delay | It only moves the boundary of K5 |
| Believe a forward jump that reverses a backward one | "Right, behind, right" and "ahead, right, ahead" give the same observations |
| Take the rows' times as the writers' clocks | Rows can be dated in the future, and an idle table has none |
| Bound the cutoff by the local clock too | One clock that is behind would stop expiry |
| Believe no outage either | Every restart would delay expiry for good, or need an operator |

## What remains of K5

Clocks that are ahead by X when the cluster starts give exactly the observations of a stop that lasted X longer: no monotonic clock spans the
stop. A cluster that expires rows after a real stop therefore expires them early here, once the clocks have stayed ahead for `row_ttl`.
`RandomClockScenarioTest.keepsYoungRowsWhileAllClocksStayAheadAfterARestart` is expected to fail.

The first fix also stored a jump that no majority had confirmed as an outage. A tester of it lost young rows with one stopped node of three, whose other clocks jumped
by amounts that differed by over 1 s. Such a step now has the cause `UNCONFIRMED_JUMP`, and stays a jump (`LeaderClockTest.distrustsAJumpOfTwoClocksWhileTheThirdNodeIsStopped`).

It also stored an outage as a jump if the first leader after it paused before its step, because the next one took any inherited time for continuous. Row TTL was then late by
37 s and 45 s in two runs, and `countsTheDowntimeOfARecoveryAsAnOutage` failed once unconfirmed jumps stayed jumps. An inherited time now says whether its leader had stored the outage
(`storesTheOutageThatThePreviousLeaderHadNotStored`). Clocks that jump one after another before the first table exists still count as an outage.

## Cost

Protocol version 6. After a right forward jump, which includes a suspension of all machines, rows expire late by its size until it is confirmed.

## Test

`RandomClockScenarioTest` draws clock steps, outages, recoveries and late nodes, and compares row ages and the cluster time with real time. With
the three rules taken out, 7 of its 12 seeds failed, one of them by the cluster time. Two fixed scenarios for the late nodes passed without the
fix, because the simulated tables write at once in a new term; `ClusterMonitorTest.ignoresAnInheritedTimeFromBeforeAChangeOfTheClock` and
`LeaderClockTest.keepsTheTimesOfAnOutageThatANodeReportsLate` replace them.
