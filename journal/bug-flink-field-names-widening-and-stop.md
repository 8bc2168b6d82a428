# OTHER-10: field names, widened columns and pending lookups in Flink

## Symptom

An independent test of the connectors found three faults. `ALTER TABLE ADD` refused or split `ROW` fields with a colon or comma. A job could
not be restored after a column was widened. A stop at `scan.stop-snapshot-id` left out a row that waited for the retry of a lookup.

## Field names

The protocol's type notation could not express such a name. `TypeName` now reads a name in double quotes, and the catalog writes
it so. The test is `FlinkSinkTest.addsRowColumnWithAnyFieldNames`.

## Still open

No fix was built for the other two. Their tests in `FlinkKnownIssueTest` are expected to fail.

- A widening removes a cast from the plan, which changes Flink's operator ids, and changes the types in an aggregate's state. Fixed ids
  would help only a copy, and would make every existing savepoint unusable. The error is explicit, and the manual now says to rebuild.
- Flink's asynchronous operator puts pending lookups into the savepoint, and the source's consumer cannot see them.
