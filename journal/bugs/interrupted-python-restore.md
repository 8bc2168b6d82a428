# An interrupted Python restore deleted a later commit

An independent test of the clients interrupted `restore_table` while its gateway was paused, restored again and committed a row. When the gateway continued,
the first restore ran and deleted that row.

**Cause.** Only the writer repeated a request before it raised an interrupt. Restores, alterations, renames and drops left their abandoned attempt in the gateway.

**Fix.** `GatewayPool.run_mutation` has the rule for every request with an effect. After an interrupt, an unsent or refused request ends, and a sent one is repeated
until it has an outcome, which makes the abandoned attempt a duplicate. After a second interrupt or the retry timeout no outcome is known, as with any
`CommitUnknownError`, and the interrupt has that error as its cause.

**Cost.** Ctrl-C takes as long as a failover, and in an outage up to the retry timeout.

**Tests.** `python/tests/test_interrupts.py`, with a paused node and real signals.
