# LOSS-6: a returning node moved the cluster time forward

## Symptom

An independent test of storage paused a storage node during a 70 s outage of the coordinators. When it continued, snapshots and a consumer
that were 7 s old expired, with 60 s of retention.

## Cause

A leader took any later time that a node had kept from an earlier term, at any point of its own term.

## Fix

A leader takes an inherited time only until its first write to a table, and only from the term of the last log entry or a later one. The
second condition covers a node that returns during a later election. The response to a write carries the time, so a new committer has the
final one before it stamps a snapshot.

## Alternatives and cost

Dropping inherited times altogether would set the running nodes' time back by the idle time at each election. An outage that no early
reporter has lived through extends retention by its length.

## Test

`ClockScenarioTest.ignoresTheTimeOfANodeThatWasPausedDuringAnOutage`.
