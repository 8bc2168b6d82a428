# ChangelogNormalize behind another operator escapes its check

## Symptom

An independent test of the clients found it. A job with a rank, a group or `ON CONFLICT` started on a table with rows, and dropped their deletes.

## Cause

The search of the plan stopped at the first operator that computes updates.

## Fix

It covers the whole plan.

## Test

`FlinkUpsertStreamTest.findsNormalizerBehindOtherOperators`.
