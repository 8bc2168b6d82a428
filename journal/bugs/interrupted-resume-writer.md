# An interrupted `resumeWriter` reported no effect after it had fenced the running writer

Found by an independent test of the Java client: 27 of 30 interrupted calls threw `CancellationException` with the new epoch published.

| Cause | Fix |
|---|---|
| The new writer waited for the bucket locations after the interrupt status was restored | A resumed writer skips that wait, since the locations are a hint |
| After a lost reply, the retry gets `applied=false`, and the next request was cancelled as if nothing had been sent | The requests of one call share a `DeferredInterrupt`, which records an unanswered attempt |
| The first interrupt abandoned the read after an applied alteration, rename or creation, with `COMMIT_UNKNOWN` | The read is repeated, and only a second interrupt abandons it |
| `table rename` read the table again outside `ShutdownGuard`, so a signal ended it without output | It prints the description that `renameTable` has read |

**Cost.** An interrupted call also waits for its follow-up read. If no gateway answers that within the retry timeout, the error is still
`COMMIT_UNKNOWN`, and says that the request took effect.

**Tests.** `InterruptedFollowUpTest`, `python/tests/test_interrupted_rename.py`.
