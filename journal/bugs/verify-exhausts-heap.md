# STOP-28: four `verify_table` calls ended a node

**Found by** independent testing of 0.2.0. Four calls on 415 MB in 4 buckets of 17 runs ended a `2g` node in 4 s.

**Cause.** A call had no admission. It verified four buckets at once, each with 32 MiB of caches, and with a batch and a read-ahead of all columns for every run.

**Fix.** Reserving that, about 400 MB a call, would have run one call at a time, so the work was made smaller first. A cursor reads the values of a slice when it reaches it, one slice at a time, and then merges only keys, in a share of one batch.
`TableVerification` reserves the caches and one bucket at the call's entry, in the budget of scans, and further buckets from spare memory. It is never refused for that budget halfway.

**Cost.** Keys are read twice. A call can get `BACKPRESSURE`, which the clients retry.

**Test.** `test_heap_budgets.py::test_verifies_many_runs_concurrently`. The reproducer's four calls finish in 8 s.
