# STOP-41: a job manager that loses its leadership releases a batch job's pin

## Symptom

Independent testing of 0.2.0 found it. After a pause of ZooKeeper, the recovered job failed with `SNAPSHOT_EXPIRED`.

## Cause

The enumerator released the pin when it closed without a checkpoint. Flink also closes it for a suspension or a restart, and the job graph fixes a batch job's snapshot for every attempt.

## Fix

A batch job's enumerator releases the pin only if the job has ended. Releasing it after the scan would not do, since a recovered job scans again. Leaving it to its lease would keep an hour of snapshots for every query.

## Cost

`JobTermination` reads three private fields of Flink.

## Tests

`keepsItsPinForTheNextAttemptOfSuspendedJob` and `releasesItsPinAfterTheQuery` in `FlinkBatchTest`.
