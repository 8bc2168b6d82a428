# OTHER-18: defects of the JDBC driver

Independent testing of 0.2.0 found them.

| Symptom | Cause and fix | Test |
|---|---|---|
| A list of 8,000 keys took 7 to 16 s, and one of 30,000 failed | Each element was a parameter. `PackedList` sends over 100 elements of one type as text, and casts that | `JdbcListsTest.takesThirtyThousandKeysBesideOtherParameters` |
| In UTC, a tenth of the timestamps in `? - INTERVAL 1 DAY` were refused | The texts `.19` and `.190Z` were compared. Trailing zeros are now ignored | `JdbcTimesTest.acceptsEveryFractionOfAnAmbiguousTimestampInUtc` |
| `createArrayOf("UUID", ids)` was refused | Its elements were bound as strings. They now get the array's type | `JdbcListsTest.comparesAUuidColumnWithAnArrayOfThatTypeName` |
| Connecting failed beside a silent host if the other took 2.5 s | The failure detector cancelled the check, which has no retry. It is now exempt | `JdbcPauseTest.connectsToASlowHostBesideASilentOne` |
| `{fn ATAN2(1, 2)}` was 0.46 | The arguments are now exchanged | `JdbcValuesTest.translatesEscapes` |

Two attempts wrote the parameters as literals on the gateway. With a cast each, 8,000 keys took 1.6 s and 30,000 exceeded the query's memory. Without casts, the SQL process ended
beside a timestamp parameter or for UUIDs. Lists of instants, binary values or decimals of several precisions, and `IN (?, ?, ...)`, still have a parameter for each element.

For ATAN2 we did not have the JDBC specification itself. Copies of its function table in public source files say "Arctangent, in radians, of float2 / float1", and
[the CONNX manual](https://documentation.softwareag.com/adabas/cxx145/cxx/userguide/CONNXCDD32E/ATAN2_float_exp1_float_exp2_.htm) says that ODBC has x first. InterSystems IRIS documents the other order.

A tester of `PackedList` found that `id IN ?` was refused from 101 elements on. The parts were joined in parentheses, which made the list the single item of `IN (...)`.
They are now the arguments of `list_concat`. The test is `JdbcListsTest.takesAListOfAnyLengthAfterIn`.
