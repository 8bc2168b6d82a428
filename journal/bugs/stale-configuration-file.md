# A removed coordinator was a member again after a restart

An independent test of [the repair of empty files](empty-term-file.md) removed a coordinator while the members' disks had no free inode. After a snapshot
and a restart the group had four members again, so the loss of one of the real three stopped it.

**Cause.** Ratis only logs a failure to store `raft-meta.conf`. If it cannot create the temporary file, the former file stays, and only an empty one was repaired.

**Fix.** Before each snapshot, the file is rewritten unless it has the applied configuration's index or a later one. It costs one small read for each snapshot.

**Test:** `FailedLogTest.rewritesAStaleOrMissingConfigurationFile`.
