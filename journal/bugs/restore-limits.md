# OTHER-5: a small restore was refused, and a large one held writers

**Found by** an independent test of the table.

| Symptom | Cause | Fix |
|---|---|---|
| A restore of 176 KB got `LIMIT_EXCEEDED` | A whole scan batch was looked up in a snapshot with far larger rows | The lookup is halved until it fits |
| Writers waited for 27 to 51 s | The bound of 20 s did not cover a pending restore | Once a commit has waited 18 s, the restore gets `LIMIT_EXCEEDED` |

**Cost.** Such a restore succeeds only with its writers stopped, like one with a slow difference. Other merge rules than last write got
this bound with [K30](large-commit-under-merge-rule.md).

**Tests.** `test_restores_small_rows_over_large_ones`, `CommitDelayScenarioTest.refusesARestoreWhosePreparationDelaysAWriterTooLong`.
