# STOP-30: a merge of writer histories exhausted a small heap

**Found by** independent testing of 0.2.0. About 11,500 writers with 64 source positions of 1,000 bytes each ended a `768m` node.

**Cause.** A checkpoint merged up to 128 MiB of segments into one, which it built in a heap of 260 MiB.

**Fix.** The merge starts a new segment every 8 MiB, and reserves the memory of one. Later merges treat full segments with one timestamp as one run. The format is unchanged, since a reader asks every segment for a writer.

**Not chosen.** A merge limit derived from the heap was the first idea. A segment at the limit is never merged again, and commits with a position do not expire, so 16 MiB of live history would then grow without bound.

**Cost.** The search for a writer asks about half of the filters of a large run, instead of one.

**Test.** `SnapshotLogTest.dividesALargeMergeOfWriterHistoriesIntoSegments`. The reproducer publishes the commits of all 16,000 writers.
