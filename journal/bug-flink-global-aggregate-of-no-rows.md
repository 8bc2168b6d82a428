# WRONG-2: a Flink aggregate of no rows writes no row

## Symptom

Independent tests of the connectors and of the clients found it. `SELECT 1, COUNT(*)` of no rows leaves the table empty, and batch mode writes (1, 0).

## Cause

Flink's streaming aggregate emits nothing before its first row, and deletes its result with the last one.

## Fix

The sink cannot compute the missing row, since any expression can follow the aggregate. So it wraps the aggregate's own operator. `EmptyRowFactory` emits the row of no
input at the job's start and after Flink's delete, and retracts it before the next result. It replaces a private field of Flink's transformation, because another
operator would change the ids in existing savepoints. A job that d310476 left with empty input gets the row only when its input next becomes empty.

## Still open

Every job starts with empty input. `10 / COUNT(*)`, or `MAX(id)` as the key, would fail on that row although the query is right for its real input. `EmptyAggregates` therefore
adds it only for built-in aggregates and a list of operators that cannot fail. A refusal of the others would stop queries that are right while their input has a row.

The first version took nullability from the types at the sink, which Flink's implicit casts make nullable.

## Tests

`FlinkStopResultTest.writesCountOfEmptyInput` and its neighbours. `FlinkKnownIssueTest.writesQuotientOfEmptyInput` is expected to fail.
