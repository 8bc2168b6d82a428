# WRONG-35: the alias of a zoned series became a struct

Found by independent testing of 0.2.0. After `LEFT JOIN LATERAL generate_series(sent_at, due_at, INTERVAL '1 day') d`, `count(d)` was 1 for a parcel without days. `WITH ORDINALITY` was dropped, and a calendar join was refused.

## Cause

`ZonedSeriesGuard` shadowed the table function with a macro that checked the step. DuckDB binds a table macro as a subquery, whose alias is a struct.

## Fix

Only the step is wrapped, in a function that checks it, and only in a series of instants ([typed corrections](../sql-typed-corrections.md), which has the cost). No table function is shadowed.
The SQL tests now also run their queries beside a condition that needs every macro and a rewrite.

## Tests

`StatementCorrectionsTest.keepsTheAliasOfAZonedSeries`, and the calendars of `SqlDifferentialTest.matchesPostgresOnEveryType`.
