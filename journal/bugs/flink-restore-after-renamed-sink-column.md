# Merged statements lost a shared key after a rename of the sink's key

An independent test of the connector stopped two statements into one table, renamed its key column and restored the same SQL.
One statement then inserted and deleted a key that the other still had, and the key was missing. Commit d310476 had no merge, and lost it without a rename.

**Cause.** A statement's id hashes the descriptions of its operators. Flink writes the sink's column names into three of them: `ConstraintEnforcer`,
`SinkMaterializer` and the aliases of a `Calc` that casts to the sink's types. All ids changed, as if [every statement was edited](flink-restore-of-edited-statements.md#open).
An added column could also turn `v` into `v AS EXPR$1`, and the restore was then refused.

**Fix.** `PlanNode.getNameIndependentDescription` omits these names. That changes every id, so a statement also recognizes its previous hash in restored state.
Without that, the upgrade itself would count as an edit of all statements. No attempt failed.

**Cost.** A search of the statement ids for each stored row that is read. Rows that 5e43f8cd, an unreleased commit, stored are not protected from a rename until their statement writes them again.

**Test:** `FlinkSinkColumnChangeTest.keepsStatementIdsAfterChangedColumnNames`. `readsStatementIdsOfVersion3` covers the previous hash.
