# WRONG-sql-nanoseconds: zoned nanoseconds ignore `SET TimeZone` in comparisons (open)

An independent test of the SQL fixes set `Asia/Tokyo`, and compared a `timestamp[ns, UTC]` with a date and with a local timestamp. Both were compared in UTC.
Microsecond columns, strings and `zoned::DATE` are right.

## Cause

Inferred: DuckDB's implicit conversion between `TIMESTAMPTZ_NS` and a local type ignores the session's zone.

No fix was attempted. Exposing the column in microseconds would drop digits, and refusing it outside UTC would refuse queries that are right.

## Test, expected to fail

`SqlValuesTest.comparesZonedNanosecondsInTheStatementsTimeZone`.
