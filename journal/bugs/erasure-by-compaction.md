# ACCESS-10, K35: `table compact` left a deleted row or its key stored

**Found by** independent testing of 0.2.0, in two forms. Beside a writer that also deleted absent keys, a quarter to a half of the requests returned with
the deleted row still in a file. On an idle table, the deleted key was still in a manifest 300 s later.

## The row

**Cause.** `StartRuns` inferred which runs held the rows of the request by assuming that each commit adds one run. A commit that changes nothing adds none, so
two merged runs counted as one. Reading the code showed two more ways. A merge that was planned just before the request keeps a large slice with a few deleted
rows, and it counted as the requested one. And a merge of the oldest run counted even if it was installed before the deleting run had gone.

**Fix.** The two lowest bits of a new run's id say whether a commit, a partial or a complete merge produced it (`RunOrigin`). Beside commits, a bucket is done
when a complete merge becomes its only run with such rows. Nothing reads the bits of stored runs, so no format changes.

| Rejected | Reason |
|---|---|
| Count every unknown run as holding such rows | A request never ends beside a writer whose every commit installs a merge |
| Wait for two merges of the oldest run | Twice the work |
| Store each run's inputs or start snapshot | A new manifest version for what only a running request needs |

## The key

**Cause.** A manifest has the first and last key of each slice that it adds, and stays an ancestor of the head until the next checkpoint. An idle table writes none.

**Fix.** If the head's manifests have removed a run, the request ends with a checkpoint. The next snapshot adopts it, and an idle table gets an empty one.

**Cost.** One more snapshot for a `table compact` that merges anything. Beside writers, one group waits for the checkpoint's write; that was not timed.

**K35.** A request also rewrites the unflushed files, as before. Without one, or under a tag, they keep their before-images, and the documented erasure needs the request.
The time in which storage nodes erase deleted files is unchanged.

**Tests.** `StartRunsTest.waitsAfterMergesThatAreInstalledBesideACommitWithoutRun` and `waitsAfterAMergeThatKeptDeletedRows`;
`FullCompactionScenarioTest.leavesNoDeletedKeyInAnyObjectOfAnIdleTable`.
