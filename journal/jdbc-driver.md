# A JDBC driver of our own

Arrow's Flight SQL driver changes values before a gateway sees them ([K9, K10](bugs/jdbc-driver-conversions.md)). Reading literals through version 19.0.0 showed more than was listed:

| Value | JVM in UTC | JVM in Berlin |
|---|---|---|
| `TIMESTAMPTZ` 12:00Z in July, as the instant of `getObject` | 12:00Z | 08:00Z |
| The same after `SET TimeZone = 'Asia/Tokyo'` | 06:00Z of the next day | 02:00Z of the next day |
| `TIME` 12:00:00.123456 | 12:00:00.123 | 13:00:00.123 |
| `DATE` 1582-10-10, by `getObject` | 1582-10-20 | 1582-10-20 |
| A list of the date 2027-07-01 | `[21000]` | `[21000]` |

## The driver

| Question | Rejected | Chosen |
|---|---|---|
| Boilerplate | Avatica: its `TypedValue` is what drops the digits. A proxy for every interface: the compiler would check no signature | Plain classes, and a proxy with a table only for the constants of `DatabaseMetaData` |
| Decoding | Arrow vectors need `--add-opens`, which users of a BI tool often cannot set | `HeapColumn` reads the received byte array |
| Sending parameters | DoPut needs Arrow vectors too, and another call | A JSON ticket with typed texts |
| `setTimestamp`, which means an instant or a local time | Giving the statement the JVM's zone: `date_trunc` would depend on the client, and a local column would be converted through gaps | Both are sent. The gateway binds once to see which is expected, and refuses if either is |
| A gateway fails within a result | Skipping the delivered rows: another execution has other snapshots and another order | An error |

Two guesses were wrong. We expected DuckDB to order a `TIMESTAMPTZ` and a `TIMESTAMPTZ_NS`, since it tests them for equality. It refuses, and `Instant.now()` has nanoseconds on Linux.
So `TimestampParameters` rounds a bound in the direction that keeps the result. We also expected to recognize Arrow's driver by its user agent, but 17.0.0 and 18.3.0 send only
gRPC's. Guarding only 19.0.0 would leave them silently wrong, so the guard covers the prepared statements of all Java clients, with an exempting header.

The declared type of a number stays `DOUBLE` for that driver. Declaring the column's type would need less code, but `setDouble(1.5)` would become 1.

## Times

One `2g` node and the client shared 3 cores of a busy machine. The table has 2 million random rows of `int64`, `string`, `double`, `timestamp`, `date` and `int32`. The drivers ran
alternately, three times each, with equal checksums of the typed values. All figures are milliseconds.

| Work | `jdbc:foldlake` | Arrow 19.0.0 |
|---|---|---|
| Connect and run `SELECT 1` in a new JVM | 1019, 741, 806 | 1399, 1105, 1234 |
| Prepared lookup, median of 500 | 11.8, 8.3, 8.8 | 16.2, 13.0, 14.0 |
| The same with a `setTimestamp` bound | 13.4, 8.9, 10.4 | 15.1, 14.6, 17.0 |
| All rows with typed getters | 657, 540, 656 | 794, 800, 1012 |
| All rows with `getObject` | 590, 526, 575 | 689, 691, 877 |
| All rows with `getString` | 1108, 1162, 1020 | 1115, 1021, 1159 |

The first version made a `GregorianCalendar` for each date and timestamp. In its one run, the typed getters took 1699 ms, and Arrow's 1372 ms.
