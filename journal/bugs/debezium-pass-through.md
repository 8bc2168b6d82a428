# A row that passed through a key that Debezium had read got another row's TOAST value

An independent test with Debezium 3.7.1 found this regression of the fix of [later reads](debezium-later-read.md). Key 1 became 20 and 1 again, and key 2 became 20, just before a snapshot read them.
Key 1 ended with the value of key 2, with exit code 0. So did a row whose import ended while it was at the key that was read.

**Cause.** `SnapshotRows` did not save the moved row's values if they came from a read. Saved values are only in memory.

**Fix.** The values are always saved, with the read that they came from. They are discarded if an event shows that this read was later too.
An input that ends while values are only in memory stops with the key and the remedy.

**Cost.** That stop also affects inputs whose rows would have ended right, such as one whose next event replaces the value.

**Still open.** A kill or another error at that point loses the saved values without a report. A source position holds only 1,024 bytes, and storing the saved values in the row instead
gives the wrong value when the old key's read was later.

**Tests.** In `DebeziumReplayTest`, `returnsAReadRowFromAKeyThatWasReadWithALaterRow`, `reportsAMovedValueThatIsOnlyInMemoryAtTheEndOfTheInput` and the split imports of
`movesARowThroughAKeyThatWasReadWithALaterRow` failed before the fix. `movesARowThroughALaterReadAfterAnInterruption` and `completesAKeyChangeBetweenRowsThatAnEarlierImportHasRead` are expected to fail.
