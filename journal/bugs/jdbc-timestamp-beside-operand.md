# WRONG-34: another operand shifted a JDBC timestamp parameter

Independent testing of 0.2.0 found it: in Berlin, `local_time BETWEEN ? AND now()` with `setTimestamp` selected 14 rows instead of 12.
Such a value is both a local time and an instant, and the gateway chose by the type that DuckDB infers. That is the common type of all operands, not the column's.

Refusing every plan with a cast between the two kinds would refuse that everyday condition. So `TimestampOperands` follows the parameter through the bound plan, and gives it the kind of the columns that it meets.
If it meets both kinds, or leaves its operator after mixing only with constants, it is refused.

| Wrong guess | What happened |
|---|---|
| An implicit cast has the location of its source | A column reference has none in the plan. Explicit casts are now hidden behind `VARIANT` |
| A constant string can mark the parameter | Binding folds constant calls, and the marker with them. It now contains `random()` |
| A table function's argument needs no check | `unnest([?, TIMESTAMPTZ '...'])` was shifted too. It is refused |

It costs one more binding, unless the two readings are equal or the parameter is cast or compared with one plain column. The test is `JdbcTimesTest.keepsTheMeaningOfATimestampBesideOtherOperands`.
