# Values through the Flight SQL JDBC driver

## Problem

`updated_at >= ?` with January 2 also returned January 1, `priority = ?` with 300 matched the `int8` 44, and
`quantity = ?` with 1.5 matched 1. The largest `UHUGEINT` came back as -1. Trying every DuckDB type also showed wrong
values for `TIMETZ`, `BIT`, `BIGNUM`, `VARIANT`, unions, all unsigned integers, infinite dates and long intervals.

## Parameters

The driver (19.0.0) writes each value into a vector of the type that the server declared, and nothing else reaches the
server. Its converters do this:

| Declared type | Accepts | Loses silently |
|---|---|---|
| An integer | Any `Number`, by `intValue` or `longValue` | High bits and fractions |
| `DOUBLE` | Any `Number` | Integers from 2^53 on, digits of a `BigDecimal` |
| A decimal | A `BigDecimal` of exactly that scale | Nothing |
| A timestamp | Milliseconds, whatever the unit | Digits below the millisecond |
| A string | Only a `String` | Nothing |
| A union | Nothing | |

So no type carries both `setDouble(1.5)` and `setLong(2^53 + 1)`. The options for an `int64` column:

1. Declare `BIGINT`. Imports make every integer column `int64`, so 1.5 would still match 1 on most tables.
2. Declare `DOUBLE` and refuse magnitudes from 2^53 on. That is never wrong, but it breaks every lookup of a 64-bit hash
   or time-based id with `setLong`, and generated SQL cannot add the cast that avoids it.
3. Declare `DOUBLE` unless the column holds such magnitudes, and refuse a rounded value otherwise. What stays wrong is a
   fraction that is compared with a column of very large integers.

We chose 3, also for decimals of more than 15 digits. The cost is that a `BigDecimal` with more digits than a double is
now rounded where the driver used to refuse every scale but the column's.

The first probe for large values scanned each bucket with two filters. The second reads page statistics and caches the
answer for each file. The table has medians in ms of 200 key lookups on 5 million rows, in the last three of four
alternating rounds, on 4 cores of a machine with a load average of 15 to 30:

| Version | Prepare | Execute | Before the change, same rounds |
|---|---|---|---|
| Scan as the probe, `DESCRIBE` before each query | 28.7, 28.1, 26.4 | 24.0, 22.9, 20.4 | 7.1, 5.8, 6.2 and 19.4, 15.0, 16.1 |
| Cached statistics, `DESCRIBE` only when needed | 9.7, 8.0, 7.1 | 19.1, 14.9, 13.2 | 7.6, 5.5, 5.6 and 20.5, 14.6, 14.4 |

DuckDB infers no type for an argument of a table function or an operand of arithmetic, and after one such parameter none
for later ones. These were declared as strings, so `at_snapshot('t', ?)` took only `setString` and `price * ?` could not
be prepared. Binding each alone, with nulls for the others, needs no knowledge of functions or operators.

## Time zones

With a JVM in Europe/Berlin, `getTimestamp` returned 10:00Z for 12:00Z and `getTime` 13:00 for 12:00. The driver
subtracts the calendar's offset and then reads the result as a local time. `timeZone=UTC` gave 11:00Z, and moved
`setDate` a day back. The driver does not tell the server its zone. Only `-Duser.timezone=UTC` made all of them right.

## Results

The Arrow schema cannot tell `HUGEINT` from `UHUGEINT`, or `TIME` from `TIMETZ`, and an Arrow result of the C API has no
logical types. So a statement whose Arrow schema has an ambiguous type is described, and run with casts.

Abandoning the first execution made `sum` over 5 million rows take 140 to 154 ms against 122 to 139 ms. Remembering the
statement from the schema call brought that to 76 to 93 ms against 73 to 82 ms, at a later and quieter time.

Infinities are refused except in nanoseconds, where the same bits are `pandas.Timestamp.max` and `min`, which tables hold.

## Strings in comparisons

Plain DuckDB 2.0.0 converts a string to the other operand's type. All of these were true: a `TIMESTAMP_S` of midnight
`= '... 00:00:00.4'`, the same for milliseconds and microseconds, a date `= '... 12:00'`, 2 `= '1.5'`, and 1.50 `= '1.499'`.
Exposing seconds as microseconds would fix two of the six, and change result types. So a compared string that has a fraction or a
time of day is bound as a parameter, which tells its target type, and gets a wider cast if that type would round it. Other
statements pay one regular expression.

## Digits that the driver drops

We called the driver's binder for each declarable type. No type is exact for all of the setters that it accepts, except those that refuse
the ordinary setter too:

| Values that give the same bytes | Under | The only exact type |
|---|---|---|
| `setTimestamp` with 0 and 400 µs | Every unit: the setter converts to milliseconds before a type is consulted | A string, which refuses every `setTimestamp` |
| `setLong(1)`, `setDouble(1.5)` | `BIGINT` | A decimal, which refuses `setLong` |
| `setDouble(1.5)`, a `BigDecimal` of 1.50000000000000000001 | `DOUBLE` | A decimal, which refuses `setInt`, `setDouble`, and 1.5 for the scale 2 |

A union and a 256-bit decimal accept nothing. A comparison with a decimal column of up to 15 digits is wrong only for a value
that differs from a stored one after the 15th digit, so it keeps `DOUBLE`. Arithmetic depends on every digit, so there a double of more than 15 digits is refused.
