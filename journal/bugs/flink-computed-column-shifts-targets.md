# LOSS-9: a computed column shifts the columns of a partial INSERT

## Symptom

An independent test of the connectors found it. `INSERT INTO t (id, weight)` left `weight` unchanged and set the next column to null.

## Cause

Flink's target indexes count computed columns, and the sink used them as indexes of the physical row.

## Fix

The sink resolves each index to its name first. The key and the version were already resolved by name.

## Test

`FlinkSinkTest.writesTargetColumnsThatFollowComputedColumn`.
