# ACCESS-8, K36 (open): any `write` token fences a writer

**Found by** independent testing of 0.2.0: after another token's `resume_writer`, the job's next commit was refused.

**Cause.** Writer ids belong to the table. The job gets an explicit error and loses no row, and the other token could overwrite any row in any case.

**Not built.** The design that was worked out stores the token name in `WriterCommit`, which is manifest version 6, and checks it in `CommitGroup` for takeovers *and* commits,
since a foreign commit can also use up the job's next sequence. It also needs a way to assign a writer to another name: a job that is restored with a new token name, or after a first run
with `admin.token`, works today and would be refused for good. Owners in the coordinator were rejected, since the number of writers has no bound.

**Test**, expected to fail: `AccessControlTest.refusesTheTakeoverOfAnotherTokenNamesWriter`.
