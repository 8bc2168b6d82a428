# Nodes wrote into another cluster's directories after a late mount

A search for the mistake of [the erased segments](late-mount-erases-segments.md) found it. All nodes started before their only disks were mounted, and
formed a new cluster. After the mounts, a restart reported `cluster_unrecovered`. Commit d310476 kept all rows in one run.

**Cause.** A node checked the identity of its directories only at its start, and then wrote by path. Each coordinator took the mount for a failed log,
and stored the new cluster's member file over the real one before it reopened the log.

**Fix.** A node compares the stored set id and cluster id with those that it claimed before it creates, truncates, renames or deletes a file of its storage
or table roles. The coordinator compares the cluster id before it stores the member file or starts Ratis. The node also compares both every second,
and exits with 1 on a difference. A missing, unreadable or damaged file names no other identity, so an emptied directory behaves as before.

**Rejected.** The periodic check alone loses the race with the coordinator's restart. Paths relative to an open directory would be immune to a mount,
but could not recreate a deleted directory.

**Cost.** Up to two reads of small files for each such change and each second, and one thread. Appends are not checked.

**Limits.** Ratis opens its own files, and notices a mount only within 0.5 s, so an election in that time can change that member's real log.
The markers of removed nodes and the temporary files of SQL and the warm-up are not checked either. A late disk with the same set id and cluster id
is not noticed.

**Tests:** `FailedLogTest.keepsTheMemberFileOfAnotherCluster`, `DataDirectoriesTest.refusesChangesInADirectoryOfAnotherSet` and
`ClusterLifecycleTest.exitsOnceItsDirectoryHoldsAnotherIdentity`.

**Later: elections.** `FailedLogTest.storesNoVoteInTheDirectoryOfAnotherCluster` confirmed that an election rewrote the mounted vote file. A member now compares the cluster id
before it handles a Raft request or reply, for one read of a small file each. A mount between that read and the write still gets through, and so does a leader
that begins a segment or takes a snapshot before it has noticed. Initializing directories by a command would close both, but changes every deployment, and was not built.
