# K18: an unreadable file failed a whole commit group

**Found by** the simulation. Commits that did not need the file got `TEMPORARILY_REFUSED` too. An update of a row that found no memory
([STOP-3](commit-memory.md)) did the same with `BACKPRESSURE`.

**Cause.** An owner prepares all commits of a group in one search, and its error named no commit. The search also failed if it could not
prefetch a file whose keys a newer run decides, which affected lookups too.

**Fix.** A failed read or reservation names its keys (`KeyFailureException`), and the owner reports their commits. The committer fails those and their
writers' later ones, which would otherwise get `SEQUENCE_GAP`. It repeats the rest without new arrivals, since retries of the failed commits would fail every attempt.

| Rejected | Why |
|---|---|
| Bisect the group | It repeats reads that can each wait for 10 s |
| Isolate each commit, as after a refusal by the merge rule | Every writer gets a round of its own after any short outage |

**Cost.** The other commits still wait for the failed attempt. An attempt finds at most two files on each owner, so with many unreadable files or chunks
they can get `BACKPRESSURE` after 5 s, as under any other delay. A key needs a file if it is within the file's key range and in no newer run.

**Tests.** `CommitFailureTest`, `CommitDelayScenarioTest.publishesACommitWhoseGroupHasOneThatNeedsAnUnreadableFile` and
`FailureCauseScenarioTest.publishesOtherCommitsWhileThoseThatNeedAnUnreadableFileKeepArriving`.
