# K21: a leader that had stepped down could win again

## Symptom

It was reasoned in [retry-budget.md](../retry-budget.md), and not seen on real processes.

## Cause

A leader names no successor, and took part in the next election like any member.

## Fix

It requests no votes for 5 s, or until it holds an entry of a later term.

## Alternatives and cost

If only that member can win, the group has no leader for those 5 s.

## Test

`RatisGroupTest.leaderThatStepsDownLeavesTheElectionToOthers`.
