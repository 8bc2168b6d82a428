# import_writers fenced a writer whose first commit was in flight

**Found by** an independent check of client histories, for 30 of 40 writers.

**Cause.** The gateway tested for commits on an earlier head, and the committer required only epoch 0.

**Fix.** The committer refuses an import of a writer that has a commit, and the gateway skips that writer.

**Test.** `CommitOriginScenarioTest.importsNoWriterThatHasACommit`.
