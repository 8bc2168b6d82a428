# A Python writer kept its old sequence after an interrupt

An independent test of the clients interrupted a named writer's commit while two of three nodes were down. The commit was published, but the writer kept its
sequence and `source_position`, and its next commit got `SEQUENCE_REUSED`. A next commit of equal rows was dropped as a duplicate.

**Cause.** The writer discarded the result of the repetition that [settles the commit](bug-interrupted-python-commit.md).

**Fix.** The writer advances if the commit was published. Advancing alone would apply the rows twice for a job that repeats its interrupted call, so a commit with the
interrupted one's source position is first sent with its sequence. If the outcome is unknown the writer stays, and equal rows without a position get `SEQUENCE_REUSED` like other rows.

**Cost.** Without a source position, a repeated call cannot be told from a new commit of equal rows. It is now a new commit, where d310476 took it for a duplicate.
A program that repeats interrupted calls compares `next_sequence` first.

**Tests.** `python/tests/test_interrupts.py`.
