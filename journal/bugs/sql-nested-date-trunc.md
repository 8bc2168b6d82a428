# Nested `date_trunc` calls took exponential time

## How it showed

An independent test of [the previous fix](sql-date-trunc.md) chained 16 aliases of `date_trunc('hour', ...)` in UTC. One row took 12 s; d310476 took 0.2 s.

## Cause

The macro for UTC has its operand twice, so each level doubled the expression.

## Fix

A statement in which one call can be in the operand of another, directly or through an alias of its select list, gets the macro of the other time zones,
which has its operand once. So does a statement with several calls and no syntax tree.

## Failed attempts

- An overload for `DATE` keeps the range filters, but 30 nested calls timed out, and a lateral call failed with an internal error of DuckDB.
- `operand + INTERVAL 0 SECOND` and `coalesce(operand, NULL::TIMESTAMP)` lose the range filter for every statement.

## Cost

One more parse for a statement that needs the macro and has several calls. If they are nested, its comparisons of `date_trunc` skip no files.

## Test

`evaluatesLongChainsOfCalls` in `DateTruncMacrosTest`.
