# WRONG-13: JDBC parameters differed from their literals

An independent test of SQL got 1970-01-05 for `due_date - ?` with a date, 3 for `sum(quantity // ?)` with 2.0 where the literal gives 4.0, and a
wrapped number for `?::HUGEINT`.

## Cause

The driver converts each value to the type that the server has declared. For `DOUBLE` and `BIGINT` it takes any `Number`, and it holds a date, time
or timestamp as a number. The server declared the first type that binds, although others did too, and declared `HUGEINT` as `BIGINT`.

## Fix

`ParameterInference` finds where one declared value stands for literals with different results, and such a value is refused with the cast to
write. A `HUGEINT` is declared `DOUBLE`, which is refused from 2^53 on.

Guessing from the value, such as a day count below 3,650, would be wrong for dates around 1970. DuckDB binds an equality of any two types, so the
probe replaces it with an inequality; otherwise `id = ? + 1` would be refused too.

The cost is a cast in some JDBC statements that were right: `SELECT due_date - ?` or `SELECT int32_column + ?` with an integer, and `id // ?`.
Clients that send their own schema, as Python does, are unaffected.

A second independent test passed 2.0 to `//` through a subquery. Following names through aliases and common tables would repeat DuckDB's binder, and
refusing every parameter beside a `//` would break right statements. So each `//` is replaced with `xor`, which binds only for integers, and a whole number
is refused if an integer and a decimal in its place bind differently.

Version 0.2.0 deleted these probes, since [our driver](../jdbc-driver.md) sends types. Arrow's needs a cast for every whole number whose type DuckDB does not infer.

## Tests

In `SqlValuesTest`: `refusesValuesThatCanStandForSeveralLiterals`, `refusesWholeNumberThatSubqueryPassesToDivision` and `refusesWholeNumberWithoutCastBesideDivision`.
