# Syncing what Ratis does not

## Problem

Ratis 3.3.0 calls `force` only on the open log segment and on small files before it renames them. It syncs no directory, no
truncated segment and no received snapshot. ext4 commits directory changes with the next fsync of a growing file, which hid
this, but POSIX does not promise it. On a test disk that keeps only synced directory entries, a power loss of all members lost
the whole log, and a vote.

Reading the source showed two more gaps. At a start Ratis prefers an older snapshot to a newer one without an `.md5` file, whose
rename was not synced before the purge of the log. And it installs a snapshot with two renames, between which a crash leaves a
purged log and no snapshot; the member started and voted in that state.

## Options

| Option | Outcome |
|---|---|
| Sync the directories with each append | Not built. It adds a disk flush to each head update, which has one |
| Replace Ratis's storage classes | Not built. They are package-private, so it needs a fork |
| Watch the directories | Not built. Events arrive later than the reply that must wait for them |
| **Compare the files' attributes before each reply and log sync, and sync what changed** | Chosen. An append costs a walk of about ten entries and no fsync; a vote costs one more fsync |

The state machine's `flush` runs in Ratis's log worker before each sync of the log, and its `pause` just before a received
snapshot is renamed. A log that starts after its snapshot's end is now set aside like a corrupt one.

Ratis uses `java.io.File`, so the test cannot give it another file system. `VolatileDisk` instead records each directory's
entries when it is synced, and rebuilds the tree from those records.
