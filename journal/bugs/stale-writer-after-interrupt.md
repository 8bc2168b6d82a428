# A Python writer kept its old sequence after an interrupt

An independent test of the clients interrupted a named writer's commit while two of three nodes were down. The commit was published, but the writer kept its
sequence and `source_position`, and its next commit got `SEQUENCE_REUSED`.

**Cause.** The writer discarded the result of the repetition that [settles the commit](interrupted-python-commit.md).

**Fix.** The writer advances if the commit was published. Advancing alone would apply the rows twice for a job that repeats its interrupted call, so a commit with the
interrupted one's source position, or like it without one, is first sent with its sequence. That costs one request.

**Equal rows without a source position** do not say whether they repeat the interrupted call.

| Rule | Result |
|---|---|
| A new commit (first version) | Doubles the sums of a program that repeats its call |
| A repetition (0.1.0) | A loop that adds 1 and survives Ctrl-C misses an increment: two calls, both published or acknowledged, sum to 1 |
| Refuse every commit until `resume_writer` | Also stops the writers whose next commit is unambiguous |
| Refuse only the equal rows (0.2.0) | Chosen. The refusal lasts until other rows are committed, so a retry loop cannot pass it |

An equal source position identifies the input, so that repetition stays. So does the one after an unknown outcome: the sequence has not advanced, repeating the rows
is the documented way to learn the outcome, and one application is a legal result of an unknown commit and an acknowledged one.

**Tests.** `python/tests/test_interrupts.py`.
