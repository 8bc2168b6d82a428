# Cancelling a busy lookup join could hang its task

Found by an independent test of the Flink connector. d310476 had it too.

**Symptom.** After a cancellation or a rescale, a task stayed in `CANCELING`. It waited in `LookupBatcher.closeBatcher` for the lookup thread, which waited for requests.

**Cause.** One interrupt was the only signal to end. The thread also runs Flink's callbacks of the futures, and `AsyncLookupJoinRunner` catches an `InterruptedException` there without restoring the status.

**Fix.** The loop checks a volatile flag that is set before the interrupt. It has no cost. `BucketReader.close`, the connector's other use of an interrupt, already repeats it.

**Test.** `FlinkLookupCloseTest` closes the function while its thread is in a callback that consumes the interrupt.
