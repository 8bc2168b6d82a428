# WRONG-47: an interrupted import committed rows after the line that it named

**Found by** independent testing of 0.2.0. After Ctrl-C, the message allowed rows through line 294,913, and the table had 327,680, in 2 of 13 runs.
Following its advice for a table with a sum counted those rows twice. All 13 messages had a range that "may or may not be committed", which such a table cannot resolve.

**Cause.** The shutdown hook printed the outcome while the main thread continued to commit, and `ImportCommits` recorded a commit only after sending it.

**Fix.** A commit is recorded before it is sent, under the lock that stops further ones. The hook stops them, waits for those in flight, and then reports.
The lock is not held while a commit is sent, since that blocks when the cluster is down.

**Cost.** An interrupted import takes as long as its commits in flight, at most 60 s.

**Test.** `test_names_exactly_the_committed_rows_after_an_interruption`.
