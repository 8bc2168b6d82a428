# The status named a table to a token without a right on it

An independent test of the operator's tools found it. The cause of `catalog_unconfirmed` had the name of the table with the unreadable manifest.

Filtering the status would not have been enough: every refusal carries that text, and rights cannot be confirmed then. The text now has the table's id. An
administrator gets the name from `cluster recover --dry-run --allow-missing-nodes`, which used to be refused during the check.

Test: `RecoveryGuardScenarioTest.onlyTheRecoveryReportNamesTheTableThatFailsTheCheck`.
