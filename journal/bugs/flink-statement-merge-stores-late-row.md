# Flink wrote a late row that the version column had ignored

An independent test of the statement merge wrote a key at version 5 and then at version 3 with an insert-only statement. When another statement retracted that key, the table got version 3.

**Cause.** `StatementMergeOperator` stored the last row of each statement and key, and repeated it after the retraction.

**Fix.** The operator applies the table's rule: without a retraction, a row replaces the stored one only at the same or a higher version. If the stored row's statement is unknown after an edit,
both rows stay, and the table selects the higher version.

**Cost.** One comparison for each replaced row. The state's format is unchanged, and a late row that an earlier savepoint has stays in it.

**Test.** `ignoresLateRowOfInsertOnlyStatement` in `FlinkStatementMergeTest`, under `version` and `partial_update`.
