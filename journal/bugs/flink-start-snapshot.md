# WRONG-5 and WRONG-12: each Flink enumerator chooses its own latest snapshot

## Symptom

An independent test of the connectors found both. A batch `UNION ALL` of two filters of one table counted 0 or 200 rows where every
snapshot had 100. With `scan.mode=changes`, a restart under the adaptive scheduler before the first checkpoint skipped changes.

## Cause

An enumerator read the latest snapshot when it was created: once for each source, and again at such a restart.

## Fix

`SubmissionSnapshot` chooses the snapshot when the job graph is serialized, once for all sources of a table, and pins it for a batch job.

| Rejected | Why |
|---|---|
| Choose when the planner creates the source | It creates one for each reference, and a `Table` object keeps it for later executions, which would be stale |
| Share the choice in the job manager's memory | It is lost at a failover |

## Cost

A batch job whose submission fails leaves its pin until the lease of one hour ends.

## Test

`FlinkStartSnapshotTest`.
