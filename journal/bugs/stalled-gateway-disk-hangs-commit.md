# STOP-37: a large commit hangs while its gateway's disk stalls

**State:** OPEN. No fix has been attempted.

**Found by** the review of the fix of [a failed storage disk](failed-storage-disk.md) (K53), and reproduced by independent testing of 0.2.0.

**Symptom.** A commit of 100 MB hung for the whole stall of 110 s, in 2 of 2 runs, with a retry timeout of 20 s and three healthy gateways. With another node's disk stalled it took 2.9 s.
`check_health` stays positive while the status has `disk_failed`, so the client does not move. No data is lost.

**Cause** (from reading). `Node` opens `spill/` without a `TimeoutDisk`, unlike the row files and the S3 cache. `StagedCommit.awaitSpills` waits without a timeout.

**Fix left to try.** Time out the calls on spill files, and refuse the commit as retryable. The retry must reach another gateway, so `check_health` should follow the disk's probe too.
A write that timed out still uses its buffers, which must stay reserved until it returns.

**Test.** `KnownIssueScenarioTest.answersALargeCommitWhileItsGatewaysDiskStalls`, expected to fail. The simulation does not use `Node`, so the timeout belongs in `TableServer`.
A first version passed for the wrong reason: the simulated client has a timeout of its own.
