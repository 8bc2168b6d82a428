# A directory could not be added while a disk had no free byte

An independent test of the core filled a node's disk with another file, and restarted the node with a second `--data-dir`. It exited with
`No space left on device`. Commit d310476 does the same. Nothing is lost, and the node starts with its former list.

**Cause.** The start must replace `identity.properties` on the full disk, because `count` changes, and create `storage/roots/1` there.

**Attempt.** Overwriting the identity in place passed the reproducer, which uses tmpfs. It was not kept: it gives up the atomic replacement, and on ext4
the directory `roots/1` still needs a block. Starting without that record is unsafe, since a recovery would take an emptied second disk for a new one, and
miss its loss. The reserve file cannot always supply the space: a node that holds little has none.

**Fix.** Every directory keeps `identity.reserve`, of 256 KiB. The next identity overwrites and truncates it, and replaces the old one by a rename, so it needs no new block
and frees some for `roots/1`. On a full tmpfs the node now starts. Ext4 was not tried. A directory that was already full before this build has no reserve.

**Test:** `DataDirectoriesTest.addsADirectoryWhileTheFirstHasNoFreeByte`.
