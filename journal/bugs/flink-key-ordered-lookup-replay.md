# A restore replayed old rows of a key-ordered lookup

Found by an independent test of the Flink connector. d310476 had it too.

**Symptom.** With `table.exec.async-lookup.key-ordered-enabled`, 20,000 rows were written and deleted. After a stop with a savepoint and a restore, over 100 were back in the sink.

**Cause.** In Flink 2.3, `TableKeyedAsyncWaitOperator.snapshotState` overwrites the keyed state of the keys that have pending rows, and nothing clears it. `open` replays all of it.
The ordinary `AsyncWaitOperator` replaces its whole state in each snapshot.

**Fix.** The connector's subclass, so far used only with a stop snapshot, replaces every such operator before a Foldlake sink, and clears that state before each snapshot. Operator ids and the state format
are unchanged. Refusing the option would have refused jobs that end right.

**Cost.** One iteration per checkpoint over the keys of the previous one. A savepoint of d310476 does not tell stale rows from pending ones, so its restore replays them once more.

**Test.** `FlinkKeyOrderedLookupTest.restoresWithoutRowThatWaitedAtEarlierCheckpoint`.
