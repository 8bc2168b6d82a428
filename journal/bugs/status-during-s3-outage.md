# The status reported no problem while S3 was down

**Found by** an independent test of the operator's tools, which killed MinIO under a running cluster.

**Symptom.** For 150 s every commit got `TEMPORARILY_REFUSED`, and `cluster status` printed "No problems found".

**Cause.** The status read each table's head from a cache, and a failed audit kept its previous result. No request whose failure counted reached S3.

**Fix.** On S3, each report with tables begins with a listing of an empty namespace. If that fails or takes 10 s, every table is `table_unreadable`, with the store's error.
Reporting failed audits would have missed idle tables, which are rarely audited. The file service needs no such request, since its nodes and disks have their own problem codes.

**Cost.** One listing for each report. It tests only the answering gateway's access, and not puts.

**Test.** `S3EndpointTest.reportsUnreadableTablesDuringAnOutage`.
