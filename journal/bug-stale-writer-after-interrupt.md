# A Python writer keeps its old sequence after an interrupt (open)

An independent test of the clients interrupted a named writer's commit while two of three nodes were down. The commit was published, but the writer kept its
sequence and `source_position`, and its next commit got `SEQUENCE_REUSED`. On d310476 the writer continued, in one run.

**Cause**, from reading: the writer discards the result of the repetition that settles the commit. No fix has been tried, and no test shows it.
