# STOP-15: the Flink sink accepts rows and jobs that it cannot commit

## Symptom

An independent test of the connectors found both. A negative `TIME` entered a checkpoint, whose commit was refused at every restore.
An unbounded `datagen` job without checkpoints ran and wrote nothing.

## Cause

`BatchBuilder` had no range check for times. The check of boundedness knew only the newer of the two source interfaces.

## Fix

A time outside the day fails the job before the checkpoint, also inside a nested value. Every source that declares itself unbounded
needs checkpoints, except an input format: Flink declares `VALUES` unbounded too.

## Cost

A `SourceFunction` that ends but is declared unbounded now needs checkpoints. A checkpoint that already has a negative time stays unusable.

## Test

`FlinkSinkTest.refusesNegativeTimeBeforeItIsCheckpointed` and `FlinkPlanCheckTest.refusesUnboundedSourceFunctionWithoutCheckpoints`.
