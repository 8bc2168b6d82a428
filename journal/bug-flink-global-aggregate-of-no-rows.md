# WRONG-2: a Flink aggregate of no rows writes no row (open)

## Symptom

Independent tests of the connectors and of the clients found it. `SELECT 1, COUNT(*)` of no rows leaves the table empty, and batch mode writes (1, 0).

## Cause

Flink's streaming aggregate emits nothing before its first row, and deletes its result with the last one.

## Options

None was built. The sink cannot compute the missing row, since any expression, filter or join can follow the aggregate. A refusal would
stop every global aggregate and scalar subquery, which are right while their input has a row.

## Test

`FlinkKnownIssueTest.writesCountOfEmptyInput` is expected to fail.
