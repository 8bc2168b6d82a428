# WRONG-sql-files: `files()` numbered buckets by the current count

Found by independent testing of 0.2.0: after a rescale, `bucket` had 96 values for a table with a `bucket_count` of 3, although a bucket number stands for the same keys in every snapshot.

`SystemTable.listFiles` returned the snapshot's own numbers. It now converts them to the initial count, and lists a slice that the parts of a split bucket share once.

The test is `SqlTest.listsFilesByTheInitialBucketNumbers`.
