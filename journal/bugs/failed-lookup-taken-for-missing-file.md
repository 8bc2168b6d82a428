# A temporary I/O error at the start deleted intact segments

An independent test of the core let `access` and `stat` of closed segments fail with EIO while nodes started. The nodes started, and deleted those segments
once the error had ended. With the fault on all holders, acknowledged commits were lost, also on d310476.

**Cause.** `Files.exists` is false for every error, so the segments counted as missing, and were [deleted as empty](late-mount-erases-segments.md).

**Fix.** Only "no such file" means that a file is missing. A directory's identity and a coordinator's member file had the same check, and were overwritten after such an error.

**Cost.** One exception for each lookup of a missing file; see the [measurement](../cost-of-fixes.md).

**Tests:** `LocalDiskTest.distinguishesAFailedLookupFromAMissingFile`, `DataDirectoriesTest.keepsAnIdentityThatCannotBeLookedUp` and `FailedLogTest.refusesAMemberFileThatCannotBeLookedUp`.
