# A Python writer kept its old sequence after an interrupt

An independent test of the clients interrupted a named writer's commit while two of three nodes were down. The commit was published, but the writer kept its
sequence and `source_position`, and its next commit got `SEQUENCE_REUSED`.

**Cause.** The writer discarded the result of the repetition that [settles the commit](interrupted-python-commit.md).

**Fix.** The writer advances if the commit was published. Advancing alone would apply the rows twice for a job that repeats its interrupted call, so a commit with the
interrupted one's source position, or like it without one, is first sent with its sequence. That costs one request.

**Rejected.** A first version took equal rows without a source position for a new commit. That would silently double the sums of a program that repeats its call, as
the docstring of d310476 advises. Taking them for a repetition loses no acknowledged commit, since the interrupted one was not acknowledged.

**Tests.** `python/tests/test_interrupts.py`.
