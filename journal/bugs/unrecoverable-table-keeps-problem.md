# `cluster_unrecovered` never ended if one table was lost

An independent test of the operator's tools found it. No option gave up a table, so the critical problem stayed even after its backup was restored.

`--allow-missing-nodes` now gives up a table without a readable snapshot, and reports that once. While storage nodes are missing the table may still be
recoverable, so it is then given up only if another table has taken its name. Its remaining files are not deleted, which is the only cost.

Test: `RecoveryGuardScenarioTest.operatorCanGiveUpATableWithoutItsFiles`.
