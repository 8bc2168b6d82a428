# WRONG-sql-nanoseconds: zoned nanoseconds ignored `SET TimeZone` in comparisons

An independent test of the SQL fixes set `Asia/Tokyo`, and compared a `timestamp[ns, UTC]` with a date and with a local timestamp. Both were compared in UTC.
Microsecond columns, strings and `zoned::DATE` are right.

## Cause

DuckDB ignores the session's zone in seven casts: from `DATE`, `TIMESTAMP`, `TIMESTAMP_S` and `TIMESTAMP_MS` to `TIMESTAMPTZ_NS`, and from that type to
`TIMESTAMP_S`, `TIMESTAMP_MS` and `TIMETZ`.

## Fix

`ZonedNanosecondCasts` registers casts in their place that go through `TIMESTAMPTZ`. Each costs a call into Java for every vector.

The first attempt went through `TIMESTAMP_NS`, which DuckDB cannot cast to seconds. Exposing the column in microseconds would drop digits, and refusing it
outside UTC would refuse queries that are right.

Another independent test found that this rounded twice: `23:59:59.499999999` became `.5`, and then the next second. An inexact intermediate value is now
rounded to the odd microsecond, which is never a tie.

## Tests

`SqlValuesTest.comparesZonedNanosecondsInTheStatementsTimeZone`, `SqlEngineTest.convertsZonedNanosecondsLikeZonedMicroseconds` and `roundsZonedNanosecondsOnce`.
