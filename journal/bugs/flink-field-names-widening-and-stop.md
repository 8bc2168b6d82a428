# OTHER-10: field names, widened columns and pending lookups in Flink

## Symptom

An independent test of the connectors found three faults. `ALTER TABLE ADD` refused or split `ROW` fields with a colon or comma. A job could
not be restored after a column was widened. A stop at `scan.stop-snapshot-id` left out a row that waited for the retry of a lookup.

## Field names

The protocol's type notation could not express such a name. `TypeName` now reads a name in double quotes, and the catalog writes
it so. The test is `FlinkSinkTest.addsRowColumnWithAnyFieldNames`.

## Pending lookups

Flink's asynchronous operators put pending rows into the savepoint, and the source's consumer could not see them. Such an operator now reports each checkpoint that has
pending rows to the job manager, and a reader at the stop snapshot withholds that checkpoint from the consumer. Checkpoints and commits do not wait.
It costs a call to the job manager for each subtask and checkpoint, only in jobs with a stop snapshot, and uses private fields of Flink.

An operator that also reads a source without a stop does not report, since it might always have pending rows.
The test is `FlinkStopResultTest.writesRowThatWaitsInAsyncOperatorAtStop`. Its function now completes after 10 s, not 170 s, since the consumer waits for it.

6af2c0ae made checkpoints wait for those rows, and was undone after an independent test. Flink completes a failed lookup with an empty result, so the waiting checkpoint
lost the row for good. A lookup that retries until the same job commits its row also delayed that commit, and found nothing.

## Still open

A widening removes a cast from the plan, which changes Flink's operator ids, and changes the types in an aggregate's state. Fixed ids
would help only a copy, and would make every existing savepoint unusable. Flink refuses the savepoint before any code of the connector runs in the job, and a
sum that it has kept in 32 bits can have overflowed. No fix was built. The error is explicit, and the manual says to rebuild.
`FlinkKnownIssueTest.restoresSumOfWidenedColumn` is expected to fail.
