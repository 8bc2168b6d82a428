# An upsert stream's delete gets the version of the preceding upsert

## Symptom

An independent test of the clients found it. With `sink.before-images=false`, a delete at version 3 removed a row of version 5.

## Cause

`ChangelogNormalize` replaces a delete with the last row in its state. The sink refused that operator only without the hint.

## Fix

The version is lost before the sink sees the row, so the sink refuses the plan.

## Test

`FlinkUpsertStreamTest.refusesPlanThatReplacesVersionOfDelete`.
