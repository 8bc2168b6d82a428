# A backup with an added struct column could not be restored

An independent test of the operator's tools added `struct<"amount, net": int64>`. Its backup was created, and its restore failed with `INVALID_ARGUMENT`.

**Cause.** The backup stores the type as `describe_table` prints it. The parser had learnt quoted names, and the printer had not.

**Fix.** The printer quotes the names that need it. Quoting all but words, as the Flink catalog did, would have changed the output for names with a space.

**Test:** `ArrowTypesTest.printsAFieldNameThatParsesBack`.
