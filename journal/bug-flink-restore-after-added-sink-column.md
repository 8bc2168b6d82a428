# Merged statements cannot restore after a column is added to their table (open)

An independent test of the connector stopped two statements into one table, added a column to it, and got `StateMigrationException`. No row is wrong.
Commit d310476 restored such a job, but lost keys that moved between the statements.

**Cause.** The [merge's state](bug-flink-key-moves-between-statements.md) has every declared column of the sink, and Flink's row serializer has no schema evolution.

No fix was attempted. It needs a serializer that appends nulls, and statement ids that ignore the added column.

**Test:** `FlinkStatementMergeTest.restoresStatementsAfterColumnIsAddedToSink` is expected to fail.
