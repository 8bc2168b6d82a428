# WRONG-2: a Flink aggregate of no rows writes no row

## Symptom

Independent tests of the connectors and of the clients found it. `SELECT 1, COUNT(*)` of no rows leaves the table empty, and batch mode writes (1, 0).

## Cause

Flink's streaming aggregate emits nothing before its first row, and deletes its result with the last one.

## A failed attempt

The sink cannot compute the missing row, since any expression can follow the aggregate. So 6af2c0ae wrapped the aggregate's operator, and emitted the row at the
job's start and after Flink's delete, if the operators up to the sink seemed unable to fail on it.

An independent test of that change found jobs that now failed although their input was never empty. A cast of a default value can fail, and another connector's
statement can share the aggregate, which the sink cannot see. The change was undone.

## Decision

The sink refuses the plan. That also stops global aggregates and scalar subqueries whose input always has a row, which a plan cannot show, so
`sink.allow-empty-aggregate` accepts them.

## Tests

`FlinkPlanCheckTest.refusesAggregateWithoutGroupByUnlessAllowed`. `FlinkStopResultTest.runsQueryThatWouldFailOnEmptyInput` has the regression.
