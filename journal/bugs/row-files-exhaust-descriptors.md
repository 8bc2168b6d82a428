# Row files exhausted the file descriptors (rest of STOP-12)

An independent test of the operator's tools ran lookups on 1,024 buckets with a limit of 1,024 descriptors. About 700 were row files, and the
coordinator's log could not reopen.

**Cause.** The fix of STOP-12 bounded only one of the two caches of open files. **Fix.** Both take their bound from `Disk.getMaxCachedFileCount`. It also
applies to the row files that a restart finds. **Cost.** Below a limit of 65,536, a node has fewer row files and reads more by column.

**Test:** `RowFileTest.keepsNoMoreFilesThanItsShareOfTheDescriptors`.
