# A replayed Debezium key change took the TOAST value of a later read

An independent test of the import found this with synthetic events. Key 3 became 1, an incremental snapshot read a later row at key 3, and a replay began before the next streamed event.
Key 1 then had the later row's value, with exit code 0. Commit d310476 was right if the replay began at the initial snapshot.

**Cause.** At a position of kind `READ`, the last event is applied again, since the read can be older. The key change then copied the present row of its old key.

**Fix.** After such a delete, the insert keeps the values of a row that is already at the new key. The cost is one more commit.

**Still open.** That state is only in memory, so a replay that is itself interrupted between the delete and the insert still copies the wrong value without an error.
Storing it needs a new version of the position, which was not attempted. Skipping the key change would keep the row of an older read at the old key.

**Tests.** In `DebeziumReplayTest`, `keepsAMovedValueInAReplayAfterAReadOfTheOldKey` failed before the fix. `keepsAMovedValueInAnInterruptedReplayAfterAReadOfTheOldKey` is expected to fail.
