# WRONG-2: a Flink Top-1 of a monotonic aggregate keeps stale values

## Symptom

Found while reading Flink's Top-N operators for the sink's plan check. `SELECT k, MAX(p) AS m, COUNT(*) ... ORDER BY m DESC LIMIT 1` of
insert-only rows wrote a count of 28, and batch mode 46.

## Cause

`FastTop1Function` emits a row only if its sort key is better than the stored one, also when it is an update of the stored row.

## Fix

`TopNCheck` refuses that operator unless every input column is in the key or the order, or the order has `COUNT(*)`, which each update changes.

## Test

`FlinkPlanCheckTest.refusesTop1ThatIgnoresUpdatesOfUnsortedColumns`.
