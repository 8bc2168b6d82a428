# OTHER-4: the status omitted `quorum_at_risk`

## Symptom

An independent test of the console followed the advice for a lost machine, and got a "Healthy" cluster with two coordinators. One of
recovery restarted two removed coordinators, which hid the loss of a real member.

## Cause

The diagnosis counted nodes with the coordinator role, and warned only if one was down.

## Fix

The status carries the Raft group's members, and whether each accepts entries. The warning appears whenever the active members have none to
spare, in a group of two or more. The advice names `--coordinators`.

## Test

`DiagnosisTest.twoMembersCannotLoseOne` and `removedCoordinatorsDoNotCountForTheQuorum`.
