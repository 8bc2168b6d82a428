# K30 (open): a large commit under a merge rule stops the table's other commits

**Found by** the measurements in [merge-rules.md](merge-rules.md).

**Cause.** Only under last write are a commit's new rows independent of the stored ones, so only then is it prepared in the background. Under
other rules it is one round, also for a restore. No fix was attempted: the last round would have to rewrite the rows of keys that changed meanwhile.

**Test**, expected to fail: `CommitDelayScenarioTest.publishesASmallCommitBesideALargeOneUnderAMergeRule`.
