# STOP-10, K4: a failed disk was never replaced, and a local read could wait for ever

## Symptom

An independent test of recovery failed all I/O of one of four storage nodes. None of its copies was restored in 150 s. With stalled reads, a
scan on that node never ended.

## Cause

Only missing heartbeats took a node out of the placement map. Local copies were read on the calling thread, where no timeout can end a
system call.

## Fix

A node probes its disks every 10 s, and reports a failure or a stall. The planner treats 30 s of that like 30 s of suspicion.

The calling thread reads only cached bytes, with `preadv2` and `RWF_NOWAIT`. Any other local read runs on another thread, and is hedged like a remote one. While such a read is late, no other read waits
for the local disk alone.

## Alternatives and cost

The failed node's generation stays in the map while the node runs, because a disk that only refuses writes can hold the last copy.

At first only a file's first read changed threads, because a change for each would multiply the cost of cached reads. Now each read that misses the
page cache pays it, and so does every read on a system without `RWF_NOWAIT`. A cached read of 256 bytes still takes 1.2 to 2.0 µs.

## Row files and the cache of S3

Both caches stayed on the calling thread at first. A node now gives them a `TimeoutDisk`, which runs each call on a file in another task and abandons it after 1 s, or after a
minute for the writes of a row file. While a call is late, others of its kind fail at once, so few threads block. The caller then reads the data file or S3. A row file is kept
after a timeout, since rebuilding it takes far longer than most stalls. Deletions are queued and never dropped, because they erase expired values.

**Cost**, not measured. A row file block that the operating system has not cached, and each batch of direct reads, takes a change of threads and a copy. A read of the S3 cache takes three changes.
Spill files have no other source, so a large commit still waits for its gateway's disk.

## Test

`FailedDiskTest.restoresTheCopiesOfAFailedDiskOnOtherNodes`, `firstReadOfAnObjectAvoidsAStalledLocalDisk` and `readOfAnOpenFileAvoidsAStalledLocalDisk`.
For the caches: `RowFileTest.fallsBackToTheDataFileWhileTheDiskIsStalled`, `RemoteObjectStoreTest.readsAndWritesWhileTheCacheDiskIsStalled` and `TimeoutDiskTest`.
