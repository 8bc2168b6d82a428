# A dropped column's values stayed in row files (rest of OTHER-3)

An independent test of the operator's tools followed the documented erasure on a table larger than the cache. `rows/` had the values 12 minutes later.

**Cause.** Only the compacting owner released a row file, and only if no other bucket shared the data file. A read of an old snapshot built it again.

**Fix.** Each minute, a node reads one byte of the data file of each row file that is not in use, and deletes the row file if the store lacks it.
Deleting idle row files instead would have made lookups slow after every pause. **Cost.** Up to 8,192 small reads a minute.

The cache of S3 objects had the same mistake: only the deleting node emptied its own. Its segments now expire after an hour, so a hot one is downloaded that often.

**Tests:** `RowFileTest.deletesTheCopyOfADeletedDataFile`, `RemoteObjectStoreTest.erasesAnObjectThatAnotherNodeHasDeleted`.

A second test showed that a row file which a restarted node has not opened stays longer. Its name is a hash, so it cannot be checked, and it is deleted 10 minutes after the start.
