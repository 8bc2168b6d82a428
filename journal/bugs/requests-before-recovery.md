# A creation before the recovery deleted the lost table

An independent test of the operator's tools found it. A client repeated `create_table` with its fixed `table_id` after the coordinators were lost. The
new table deleted the old one's files as orphans, and `cluster recover` skipped the known id.

A creation now refuses an id that an unrecovered catalog has (`NewClusterGuard`). A cluster's first creation waits for the placement map, as its put did
before. While the status reports `cluster_unrecovered`, each creation reads the lost catalog.

Test: `RecoveryGuardScenarioTest.refusesToCreateATableWithTheIdOfAnUnrecoveredOne`.
