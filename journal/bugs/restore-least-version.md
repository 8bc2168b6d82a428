# WRONG-20: an upsert of the least version was ignored after a restore

**Found by** independent tests of the table and of operations.

**Cause.** A restore or retraction wrote a tombstone with the type's least version to mean "no version". An upsert must exceed a tombstone, and
a widened column has lower values.

**Fix.** Such a tombstone has a null version, and `Tombstones` treats it as absent, also in `deleted_keys`. Data files could already hold nulls
in any column, but d310476 would read this one as version 0, so they have format version 2. Reserving the least value was rejected, since a real delete at that version would then be forgotten.

**Cost.** Tombstones that are already stored keep their version.

**Tests.** `DataFileTest` with the fixture `data-file-v2.parquet`, `MergeRuleScenarioTest.appliesTheLeastVersionAfterARestoreUnlessTheTargetHadDeletedIt`, and
`test_reads_a_required_version_column_after_a_restore` for Iceberg readers.
