# STOP-10, K4: a failed disk was never replaced, and a local read could wait for ever

## Symptom

An independent test of recovery failed all I/O of one of four storage nodes. None of its copies was restored in 150 s. With stalled reads, a
scan on that node never ended.

## Cause

Only missing heartbeats took a node out of the placement map. Local copies were read on the calling thread, where no timeout can end a
system call.

## Fix

A node probes its disks every 10 s, and reports a failure or a stall. The planner treats 30 s of that like 30 s of suspicion.

The first read of a local object now runs on another thread, and is hedged like a remote one. While such a read is late, no other read waits
for the local disk alone.

## Alternatives and cost

The failed node's generation stays in the map while the node runs, because a disk that only refuses writes can hold the last copy.

**Partly open:** a read of a file that is already open still waits for a disk that stalls before any other read has noticed. Such a read
takes 1.4 to 2.2 µs, and a change of threads for each would multiply the cost of lookups. That was not built. Row files have the same
exposure.

## Test

`FailedDiskTest.restoresTheCopiesOfAFailedDiskOnOtherNodes` and `firstReadOfAnObjectAvoidsAStalledLocalDisk`.
`readOfAnOpenFileAvoidsAStalledLocalDisk` is expected to fail.
