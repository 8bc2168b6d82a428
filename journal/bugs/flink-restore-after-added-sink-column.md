# Merged statements could not restore after a column was added to their table

An independent test of the connector stopped two statements into one table, added a column to it, and got `StateMigrationException`. No row was wrong.
Commit d310476 restored such a job, but lost keys that moved between the statements.

**Cause.** The [merge's state](flink-key-moves-between-statements.md) has every declared column of the sink, and Flink's row serializer has no schema evolution.
The column also changes every statement's id, since Flink selects a null for it and names expressions by the index of their sink column.

**Fix.** `LiveRowsSchema` [records the stored columns](../../docs/formats/flink-state.md). If they differ at a restore, it copies the rows to a new state, with null in an added column.
Statement ids omit null literals and the indexes in generated names. `VersionResetOperator` stores only a version, so it needs no migration.

| Rejected, without being built | Reason |
|---|---|
| A serializer that appends nulls | `HeapKeyedStateBackend` keeps restored objects as the previous serializer has read them |
| Matching columns by name | A renamed column would lose its values, and a column that reuses a dropped name would get the old ones. Field ids match both rightly |
| Accepting edited statements in the same restore | A change of columns tends to edit all of them, and one can then [replace another's row](flink-restore-of-edited-statements.md#open) |
| Accepting an unaligned checkpoint | Flink would read its in-flight rows with the new row type |

**Cost.** One pass over the state at such a restore, and nothing for each change. A statement with a null literal or a generated name can get another id, so it counts as edited
in a savepoint of an unreleased commit. The operators are unchanged, so savepoints of d310476 restore as before.

**Open.** These stay refusals: a dropped column that a statement wrote (`restoresStatementsAfterWrittenColumnIsDropped` is expected to fail), a changed type,
and an added column that gives a statement its first projection, which changes Flink's operator ids.

**Tests:** `FlinkStatementMergeTest.restoresStatementsAfterColumnIsAddedToSink`, and `FlinkSinkColumnChangeTest`, which includes RocksDB and rescaling.
