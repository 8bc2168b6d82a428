# WRONG-3: `SET TimeZone` shifted zoned timestamp parameters

An independent test of SQL summed December's charges in `America/New_York`: 390972 with parameters, and 387252 with literals.

## Cause

A parameter travels as text. An instant was formatted in UTC without an offset, and DuckDB read it in the session's zone.

## Fix

The text of an instant ends with `Z`.

That alone would have changed a right answer: JDBC declares `?` in `local_column > ? - INTERVAL 1 DAY` as an instant, and the bug had cancelled
the conversion of the column. The server cannot tell whether such a value is a local time, so outside UTC it asks for a cast.

## Tests

`SqlEngineTest.keepsInstantOfParameterInEveryTimeZone`, `SqlValuesTest.comparesTimestampParametersInTheStatementsTimeZone`.
