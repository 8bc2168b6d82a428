# STOP-24: lookups after a restart ended a node, and `verify` of many buckets took minutes

**Found by** independent testing of 0.2.0. 120 lookups in 40 tables of 68 MB ended a restarted `2g` node. `foldlake verify` of 15 MB in 4,096 buckets did not end in 120 s.

**Cause.** Each caller converted the unflushed files that it needed by itself, on up to 64 threads. The estimate was 8 times the packed size, and free below 6 MiB. A verification had new caches for each bucket.

**Fix, in the order tried.**

| Step | 120 lookups |
|---|---|
| `FileConversions`: one conversion of a file at a time, within a budget that counts the stored size before the read and the decoded size before the decoding | The node still exhausted its heap, after 69 s |
| Callers also share the opening of the converted file, which decompresses all its pages | 370 MB live, but 5,000 threads, and no answer in 60 s: the 40 tables evicted each other's files, which were converted again |
| The gateway reads files for 8 lookups of several keys at a time, as an owner does for other gateways | All answered in 75 s |
| One such lookup for each 128 MiB of cache, here 4 | All answered in 66 s |

Those times are from four cores that also ran other tests, and are mostly the 640 conversions, which write nested columns twice.
The budget is a leaf: a conversion waits for no work that waits for it, so the helper threads of a `ParallelLoop` can take it. `SharedLoads` checks `NonBlocking` before it publishes a load. Position lists use it too.
`TableVerification` has one set of caches for a call, with room for a bucket's converted files; the verification takes 19 s.

**Cost.** Lookups that the caches answer, and those of one key, take no permit. Other lookups of several keys queue. A commit on a cold owner can wait for the conversions of lookups.

**Tests.** `UnflushedFileTest`: `concurrentReadersShareOneConversion`, `conversionsOfSmallFilesWaitForMemoryBeforeTheyRead`, `aVerificationConvertsAFileOnceForAllItsBuckets`. Only the reproducer covers the limit on lookups.
