# WRONG-15: the console said "Healthy" while files were lost

## Symptom

An independent test of the console killed or emptied three of six nodes. The page showed "Healthy" or "Replication Complete" for minutes,
and offered to remove the nodes with the only copies. Opening a damaged table hid its critical problem.

## Cause

Only `cluster status` started audits, and the absence of an audit counted as nothing missing. Opening a table started a committer, which had
no audit yet.

## Fix

Each storage node reports a number that changes at its start and on damage. A gateway remembers each table's last audit, and counts it only
if it began after the last change of those numbers or of the running nodes. Every report starts the outstanding audits, for up to 1 s. Until
they end, the status has `files_unchecked`, and offers no removal. An unreadable head manifest counts as a missing file.

## Alternatives and cost

Auditing on every poll would list every table on every node each 2 s. Now each table is listed once for each such change and each gateway
that is asked.

## Test

`TableAuditSurveyTest`, `DiagnosisTest.offersNoRemovalUnlessAllFilesAreKnownToExistElsewhere`, and the browser test "reports lost files
unasked".
