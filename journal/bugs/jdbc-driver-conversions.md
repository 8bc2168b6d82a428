# K9, K10: the JDBC driver changes values before it sends them

Both come from the project's own tests of the driver ([sql-values.md](../sql-values.md)). Outside UTC it shifts times. It drops a timestamp's digits below a
millisecond, the fraction or high bits of a number that is declared `BIGINT`, and a `BigDecimal`'s digits beyond a double.

## Attempt

The server chooses only the declared type, so we read the bytecode of the converters of version 19.0.0 for a type that keeps a value or throws.
Maven Central had no version 20.0.0 of the driver.

| Declared type | Accepts | Loses |
|---|---|---|
| An integer, `DOUBLE` | Any `Number` | What `longValue` or `doubleValue` drops |
| A timestamp | Only a `Long`, which the setter has already made of milliseconds and the zone's offset | The offset and the finer digits |
| A date | Only an `Integer` | Nothing |
| A decimal | Only a `BigDecimal` | Nothing |
| A string | Only a `String` | Nothing |

Under every type that accepts `setTimestamp`, 12:00Z from Berlin and 13:00Z from UTC are the same bytes, and so are two instants in one millisecond.
Under every type that accepts both `setInt` and `setLong`, two different numbers are. So the server can only be exact by refusing those setters
for all clients, which breaks the programs that the docs describe. Declaring a large `int64` as a timestamp would admit only `setLong`, and
report a false type to tools. We made neither change.

A second attempt read the public sources, and checked the converters against the bytecode of 19.0.0, whose sources jar we could not get.

| Idea | What the source shows |
|---|---|
| Declare microseconds or a string | `setTimestamp` is Avatica's. `TypedValue.jdbcToSerial` stores `getTime()` plus the calendar's offset before any converter sees the declared type |
| Declare a union or struct, so that each setter keeps its type | Their `bindParameter` never reads the value, and `AvaticaParameterBinder` throws |
| Declare no parameters, so that the driver sends its own types | The binder builds its vectors from the declared schema, and throws if the counts differ |
| Declare every number as a decimal | That converter casts to `BigDecimal`, so `setInt`, `setLong` and `setDouble` throw, which the docs promise to work |
| Undo the offset on the server | `getHeaderAttributes` sends only the properties that the user has set, never the JVM's zone. Even with `timeZone` set, a value from the documented `setTimestamp` with a UTC `Calendar` has no offset, and would become wrong |

## Fix

We ship [our own driver](../jdbc-driver.md), and `JdbcGuard` refuses these uses of Arrow's unless its URL declares them safe.

## Tests

`JdbcTimesTest` and `JdbcValuesTest` for our driver. For Arrow's, `refusesWhatTheUrlDoesNotDeclareSafe` and `refusesResultsThatTheDriverChangesInUtc` in `SqlValuesTest`.

## Still open (K25 after 0.2.0)

A URL with a false `jvmTimeZone` or `shortParameters` still gets changed values. The tables above show why no server can detect that: the right and the wrong value are the same bytes.
The one contradiction that reaches the gateway, a `timeZone` property other than UTC, is now refused.

Removing both declarations would refuse every number parameter and every timestamp column for the programs whose declarations are true, and those would gain nothing. We did not do it.
`ArrowDriverUrlTest` has the refusal, and `keepsAnInstantOutsideUtc` and `keepsEveryDigitOfANumber`, which are expected to fail.
