# WRONG-36: rounded averages, medians, differences of instants and nanosecond equality

Found by independent testing of 0.2.0. The comparison with PostgreSQL had only integers and one string column. The design and its cost are in [typed corrections](../sql-typed-corrections.md).

| Symptom | Cause in DuckDB 2.0.1 | Fix | Test in `StatementCorrectionsTest` |
|---|---|---|---|
| `round(avg(price), 2)` was a cent low for half of all ties | The average is a double, whose exact binary value is rounded | `DoubleRounding` rounds the first 15 significant digits, as PostgreSQL's cast to `numeric`. The shortest text would not do: `price / 10` is rounded twice, and can miss the nearest double. A cast to a decimal goes through it too | `roundsEachTieOfAQuotientOfDecimalsUp` |
| The median of the decimals 1 and 2 was 1 | The interpolation is truncated to the scale | Half the sum of `quantile_disc(x, [0.5, 0.500000000000001])`, which is exact and keeps one state. No constant fractions give the neighbors of another percentile, so those are doubles, as in PostgreSQL | `keepsTheDigitsOfAggregates` |
| A difference of 25 hours was 24 | It counts local days | `ZonedIntervalOperators` subtracts the instants | `followsTheClock` |
| `a = b` and `b = a` differed for local and zoned nanoseconds | Without an implicit cast, the left type is taken | The local operand is cast. The allow-list of implicit casts has no cast from a zoned type to a local one | `followsTheClock` |

A double within the 16th digit of a tie, such as 0.49999999999999994, now rounds as the tie. The new difference of two `TIMESTAMPTZ_NS` makes `instant - '1 day'` ambiguous for that type, as it already was for `TIMESTAMPTZ`.
