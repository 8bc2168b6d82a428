# STOP-4: a stalled disk on the coordinator leader stopped the cluster

## Symptom

An independent test of storage blocked the leader's syncs. No commit or scan succeeded for the 45 s of the stall.

## Cause

Ratis commits nothing that the leader has not synced, and its heartbeats do not touch the disk.

## Fix

If a majority has synced an entry without the leader, and the leader's own log makes no progress for 1 s, it stops sending Raft messages
until the write ends. The others then elect a leader. The time is counted in samples, so a process pause does not count.

## Alternatives and cost

- A plain timeout would depose every leader in turn when all disks are slow.
- Ratis refuses a request to step down until the leader is ready, which needs a sync.
- A restart through the recovery rule is not needed, since a stall loses nothing. It would also be unsafe: Ratis's `close` waits 3 s for the
  log worker and then frees its write buffer.

## Test

`FailedLogTest.stalledLeaderIsReplacedAndRejoins`.
